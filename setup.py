"""The native modules. Without a compiler the package still installs, and runs on numpy."""

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            "ringserve.backends.stand_in._kernel",
            ["src/ringserve/backends/stand_in/_kernel.c"],
            extra_compile_args=["-O3"],
            py_limited_api=True,
            optional=True,
        ),
    ]
)
