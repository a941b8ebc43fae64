"""The native modules. `scripts/sanitize` builds them with RINGSERVE_SANITIZE set."""

import copy
import os
import platform
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext
from setuptools.errors import CompileError

SOURCE = Path("src/ringserve")
SANITIZERS = ["-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-fno-wrapv", "-O1"]
OPTIONS = SANITIZERS if os.environ.get("RINGSERVE_SANITIZE") else ["-O3", "-g0"]
EXACT_FLOATS = ["-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-fopenmp-simd"]
AVX512 = ["-mfma", "-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vl"]
X86_BUILDS = {
    "_avx2": ["-mfma", "-mavx2"],
    "_avx512": AVX512,
    "_avx512_bf16": [*AVX512, "-mavx512bf16"],
}


def native(path, libraries=(), options=(), build=""):
    return Extension(
        "ringserve." + path.replace("/", ".") + build,
        [f"{SOURCE / path}.c"],
        include_dirs=[str(SOURCE / "system")],
        depends=sorted(map(str, SOURCE.rglob("*.h"))),
        libraries=list(libraries),
        extra_compile_args=[*OPTIONS, "-fstack-clash-protection", *options],
        extra_link_args=OPTIONS,
        py_limited_api=True,
    )


def llama_kernels():
    """One source, built for each set of instructions. backends/llama/kernel.py chooses one."""
    for build, flags in ({"": []} | (X86_BUILDS if platform.machine() == "x86_64" else {})).items():
        options = [
            *EXACT_FLOATS,
            *flags,
            "-fno-unswitch-loops",
            f"-DINITIALISE=PyInit__kernel{build}",
        ]
        yield native("backends/llama/_kernel", ["m"], options, build)


class Build(build_ext):
    def finalize_options(self):
        super().finalize_options()
        self.parallel = self.parallel or 4

    def build_extension(self, extension):
        own = copy.copy(self)  # The builds of one source would write the same object file.
        own.build_temp = os.path.join(self.build_temp, extension.name)
        try:
            build_ext.build_extension(own, extension)
        except CompileError as error:
            raise CompileError(
                f"{error}\nInstalling ringserve needs a C compiler and Python's headers. "
                "On Debian or Ubuntu: apt install gcc python3-dev"
            ) from error


setup(
    cmdclass={"build_ext": Build},
    ext_modules=[
        *llama_kernels(),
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
