"""The native modules. Without a compiler the package still installs, and runs more slowly."""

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
        Extension(
            "ringserve.backends.llama._kernel",
            ["src/ringserve/backends/llama/_kernel.c"],
            depends=["src/ringserve/backends/llama/arithmetic.h"],
            libraries=["m"],
            extra_compile_args=[
                "-O3",
                "-ffp-contract=off",
                "-fno-math-errno",
                "-fno-trapping-math",
                "-fopenmp-simd",
            ],
            py_limited_api=True,
            optional=True,
        ),
    ]
)
