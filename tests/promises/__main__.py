"""Records a run for each catalog and kind of trouble, and checks each record and the checker."""

import argparse
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

from .recorder.run import Settings
from .report import run_and_check


def main():
    parser = argparse.ArgumentParser("python -m promises", description=__doc__)
    parser.add_argument("folder", type=Path, help="a run that it already has is only checked")
    catalogs, troubles = ["postgres", "rest"], ["faults", "upheavals", "both"]
    parser.add_argument("--catalogs", nargs="+", choices=catalogs, default=catalogs)
    parser.add_argument("--troubles", nargs="+", choices=troubles, default=troubles)
    sizes = {"seconds": 600, "rate": 25, "rows": 10_000, "nodes": 6}
    for name, default in (sizes | {"seed": 1, "at-once": 2}).items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    options = parser.parse_args()
    sizes = {name: getattr(options, name) for name in sizes}
    runs = [
        Settings(catalog, trouble, seed, format_version=2 + seed % 2, **sizes)
        for seed, (catalog, trouble) in enumerate(
            product(options.catalogs, options.troubles), options.seed
        )
    ]
    runs += [replace(it, commits=False) for it in runs if it.trouble == "faults"]
    with ProcessPoolExecutor(options.at_once, multiprocessing.get_context("spawn")) as pool:
        passed = list(pool.map(partial(run_and_check, options.folder.resolve()), runs))
    return not all(passed)


if __name__ == "__main__":
    sys.exit(main())
