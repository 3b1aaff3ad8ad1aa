#!/usr/bin/python3
"""Fails if a module under src/ includes one that its CMake target does not declare, or if the
declared dependencies have a cycle."""

import graphlib
import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def find_errors(source_directory: Path) -> Iterator[str]:
    module_names: dict[Path, str] = {}
    dependencies: dict[str, list[str]] = {}
    for path in sorted(source_directory.rglob("CMakeLists.txt")):
        declaration = re.search(
            r"(?:ridgecast_add_module\(|target_link_libraries\(ridgecast_)(\w+)([^)]*)",
            path.read_text(),
        )
        if declaration:
            module_names[path.parent] = declaration[1]
            dependencies[declaration[1]] = re.findall(r"ridgecast_(\w+)", declaration[2])
    for directory, name in module_names.items():
        for path in sorted(directory.glob("*.[ch]pp")):
            for header in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE):
                included = module_names[(source_directory / header).parent]
                if included != name and included not in dependencies[name]:
                    yield f"{path}: includes {header}, but {name} lacks ridgecast_{included}"
    try:
        graphlib.TopologicalSorter(dependencies).prepare()
    except graphlib.CycleError as error:
        yield f"dependency cycle: {' <- '.join(error.args[1])}"


if __name__ == "__main__":
    sys.exit("\n".join(find_errors(SOURCE_DIRECTORY)) or None)
