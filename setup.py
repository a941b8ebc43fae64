"""The native modules. `scripts/sanitize` builds them with RINGSERVE_SANITIZE set."""

import os
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import CompileError

SOURCE = Path("src/ringserve")
SANITIZERS = ["-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-fno-wrapv", "-O1"]
OPTIONS = SANITIZERS if os.environ.get("RINGSERVE_SANITIZE") else ["-O3"]
EXACT_FLOATS = ["-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-fopenmp-simd"]


def native(path, libraries=(), options=()):
    return Extension(
        "ringserve." + path.replace("/", "."),
        [f"{SOURCE / path}.c"],
        include_dirs=[str(SOURCE / "system")],
        depends=sorted(map(str, SOURCE.rglob("*.h"))),
        libraries=list(libraries),
        extra_compile_args=[*OPTIONS, *options],
        extra_link_args=OPTIONS,
        py_limited_api=True,
    )


class Build(build_ext):
    def build_extension(self, extension):
        try:
            super().build_extension(extension)
        except CompileError as error:
            raise CompileError(
                f"{error}\nInstalling ringserve needs a C compiler and Python's headers. "
                "On Debian or Ubuntu: apt install gcc python3-dev"
            ) from error


setup(
    cmdclass={"build_ext": Build},
    ext_modules=[
        native("backends/llama/_kernel", libraries=["m"], options=EXACT_FLOATS),
        native("backends/stand_in/_kernel"),
        native("backends/_memory"),
        native("host/stage/_blocks"),
        native("host/stage/_sums"),
        native("usage/_record"),
        native("proof/bench/_slowed", libraries=["dl"]),
        native("host/net/_pump"),
        native("host/stage/_handover"),
    ],
)
