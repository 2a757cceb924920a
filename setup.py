"""Builds the extension module of the Python client with CMake."""

import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]


class CMakeBuild(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        output_directory = Path(self.get_ext_fullpath(extension.name)).resolve().parent
        configure_command = [
            "cmake", "--preset", "release", "-B", self.build_temp, "-DRPSTORE_TESTS=OFF",
            f"-DPython_EXECUTABLE={sys.executable}",
            f"-DCMAKE_LIBRARY_OUTPUT_DIRECTORY={output_directory}",
        ]
        subprocess.run(configure_command, check=True)
        subprocess.run(["cmake", "--build", self.build_temp, "--target", "_native"], check=True)


setup(ext_modules=[Extension("rpstore._native", [])], cmdclass={"build_ext": CMakeBuild})
