"""Runs unmodified programs on a pair of mounts, checks their results, and prints their figures."""

import argparse
import json
import pathlib
import shutil
import tempfile

import dlio
import mappings
import patterns
import small_files
from harness import Place, on_ranks

PROGRAMS = {
    program.__name__.replace("_", "-"): program
    for program in [
        mappings.warm_memmap,
        mappings.memmap_per_batch,
        mappings.hugging_face,
        mappings.safetensors,
        patterns.ranks_read,
        patterns.read_orders,
        patterns.tar_shards,
        dlio.unet3d,
        dlio.resnet50,
        small_files.image_folder,
        small_files.import_torch,
        small_files.copy_and_remove,
    ]
}


def run(name, options):
    written = pathlib.Path(tempfile.mkdtemp(prefix=f"{name}-", dir=options.write_mount))
    try:
        with tempfile.TemporaryDirectory() as local:
            read = options.read_mount / written.name
            place = Place(written, read, pathlib.Path(local), options.scale, options.dlio_load)
            place.catena, place.binds = options.snapshot, options.bind
            figures = PROGRAMS[name](place)
    finally:
        shutil.rmtree(written, ignore_errors=True)
    text = "; ".join(
        f"{title} {value:,.0f}" if value >= 100 else f"{title} {value:.2f}"
        for title, value in figures.items()
    )
    print(json.dumps({"program": name, **figures}) if options.json else f"{name}: {text}", flush=True)


def main():
    def mount(path):
        return pathlib.Path(path).resolve(strict=True)

    parser = argparse.ArgumentParser(prog="real-programs", description=__doc__)
    parser.add_argument("write_mount", type=mount)
    parser.add_argument("read_mount", type=mount)
    parser.add_argument(
        "--only",
        nargs="+",
        choices=PROGRAMS,
        default=list(PROGRAMS),
        metavar="PROGRAM",
        help=f"any of {', '.join(PROGRAMS)}",
    )
    parser.add_argument(
        "--scale", type=float, default=1, help="multiplies the sizes of the data (default: 1)"
    )
    parser.add_argument(
        "--dlio-load",
        type=float,
        metavar="FRACTION",
        help="of DLIO's full rate (default: the most at which the local disk keeps accelerators 95%% busy)",
    )
    # Measures what the kernel keeps of a snapshot. With the first design and --bind, a second `import torch`
    # took 1.3 times the local disk's time, against 3.0 to 4.6 from a live directory. No reason for the
    # default is recorded. Give it to measure them. See journal/snapshot-caching.md.
    parser.add_argument(
        "--snapshot",
        type=mount,
        metavar="CATENA",
        help="have memmap-per-batch, image-folder and import-torch read a snapshot, taken with this binary",
    )
    # With the first design, a second `import torch` from a snapshot took 1.3 times the local disk's time,
    # against 2.1 to 2.7 by the full path (three runs). No reason for the default is recorded. Turn it on with
    # --snapshot, for jobs that read that way. See journal/snapshot-caching.md.
    parser.add_argument("--bind", action="store_true", help="have those three read through a bind mount")
    parser.add_argument("--json", action="store_true", help="print a JSON object for each program")
    options = parser.parse_args()
    for name in options.only:
        # A process for each, so that none inherits another's memory or threads.
        on_ranks(1, lambda _, name=name: run(name, options))


main()
