"""Programs that use many small files: torchvision's ImageFolder, Python's imports, cp and rm."""

import concurrent.futures
import importlib.util
import os
import pathlib
import shutil
import subprocess
import sys

import numpy
from harness import LIMIT_SECONDS, measured, require

IMAGES, CLASSES = 50_000, 100


def run(*command, **options):
    return subprocess.run(
        command, check=True, timeout=LIMIT_SECONDS, stdout=subprocess.PIPE, **options
    ).stdout


def write_images(root, count):
    """Writes images of 3 KiB, and returns the sum of all their pixels."""
    import PIL.Image

    def write_class(number):
        folder = root / f"class{number}"
        folder.mkdir(parents=True)
        images = numpy.random.randint(256, size=(max(1, count // CLASSES), 32, 32, 3), dtype=numpy.uint8)
        for index, image in enumerate(images):
            PIL.Image.fromarray(image).save(folder / f"{index}.png", compress_level=0)
        return int(images.sum())

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        return sum(pool.map(write_class, range(CLASSES)))


def image_folder(place):
    """Two shuffled epochs with four loader processes."""
    import torch
    import torchvision

    total = write_images(place.written / "images", place.scaled(IMAGES))
    with place.published() as read:
        with measured() as listing:
            images = torchvision.datasets.ImageFolder(read / "images", torchvision.transforms.PILToTensor())
        figures = {"listing, seconds": listing.seconds}
        for name in ["first", "second"]:
            with measured() as epoch:
                loader = torch.utils.data.DataLoader(images, batch_size=64, shuffle=True, num_workers=4)
                require(sum(int(batch.numpy().sum()) for batch, _ in loader) == total, "the pixels differ")
            figures[f"{name} epoch, seconds"] = epoch.seconds
    return figures


def import_torch(place):
    """Imports torch twice from a copy on the mount. The packages that torch needs stay where they are."""
    installed = pathlib.Path(importlib.util.find_spec("torch").origin).parent
    shutil.copytree(installed, place.written / "torch", ignore=shutil.ignore_patterns("include"))
    # torch's libraries look for NVIDIA's next to their own directory.
    (place.written / "nvidia").symlink_to(installed.parent / "nvidia")
    figures, program = {}, "import torch; print(torch.__file__, int(torch.arange(5).sum()))"
    with place.published() as read:
        for name in ["first", "second"]:
            with measured() as cost:
                output = run(
                    sys.executable, "-c", program, env={**os.environ, "PYTHONPATH": str(read)}, text=True
                )
            require(output == f"{read}/torch/__init__.py 10\n", f"torch printed {output}")
            figures[f"{name} import, seconds"] = cost.seconds
    return figures


def copy_and_remove(place):
    """`cp -r` from the local disk, a comparison through the other mount, and `rm -rf`."""
    write_images(place.local / "tree", place.scaled(IMAGES))
    with measured() as copying:
        run("cp", "-r", place.local / "tree", place.written / "tree")
    run("diff", "-rq", place.local / "tree", place.read / "tree")
    with measured() as removing:
        run("rm", "-rf", place.written / "tree")
    require(not (place.read / "tree").exists(), "the tree is still there")
    return {"cp -r, seconds": copying.seconds, "rm -rf, seconds": removing.seconds}
