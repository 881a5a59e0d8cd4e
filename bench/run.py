#!/usr/bin/env python3
"""Runs a benchmark of one of the folders beside this file: run.py NAME [ARGUMENT ...]"""

import runpy
import sys
from pathlib import Path


def main() -> None:
    files = Path(__file__).parent.glob("*/*.py")
    folders = {it.stem: it.parent.name for it in files if '== "__main__":' in it.read_text()}
    name = sys.argv.pop(1) if sys.argv[1:] else ""
    if name not in folders:
        sys.exit(f"{__doc__}\nThe names are {', '.join(sorted(folders))}.")
    runpy.run_module(f"{folders[name]}.{name}", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
