"""Unmodified libraries on the mount. What one host writes, another reads."""

import subprocess
import sys

import numpy
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
import pytest
import safetensors.torch
import torch
import webdataset
from support import REPOSITORY, noise
from tensors import assert_same, on_ranks, weights


def test_the_example_resumes_to_identical_weights(lab):
    command = [sys.executable, REPOSITORY / "examples/survive.py", lab.directory, "--binary", lab.binary]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert output.endswith("The weights are identical.\n")
    lab.run("wait")


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_workers_read_every_sample_of_every_shard_once(mounted, start):
    samples = {str(key): noise(30_000 + key, key) for key in range(1200)}
    with webdataset.ShardWriter(f"{mounted[0]}/%d.tar", maxcount=150, verbose=0) as shards:
        for key, sample in samples.items():
            shards.write({"__key__": key, "bin": sample})
    dataset = webdataset.WebDataset(f"{mounted[1]}/{{0..7}}.tar", shardshuffle=False).to_tuple(
        "__key__", "bin"
    )
    loader = torch.utils.data.DataLoader(dataset, None, num_workers=4, multiprocessing_context=start)
    assert sorted(map(tuple, loader)) == sorted(samples.items())


@pytest.mark.parametrize("mmap", [False, True])
def test_torch_save_and_load(mounted, mmap):
    for seed in range(2):
        torch.save(weights(seed), mounted[0] / "model.pt")
        assert_same(torch.load(mounted[1] / "model.pt", mmap=mmap), weights(seed))


@pytest.mark.parametrize("save", ["save", "async_save"])
def test_a_distributed_checkpoint_from_three_hosts_is_restored_by_two(mounted, save):
    on_ranks(save, [f"{mount}/step" for mount in mounted])
    assert len(list((mounted[2] / "step").glob("*.distcp"))) >= 3
    on_ranks("load", [f"{mount}/step" for mount in mounted[:0:-1]])


def test_safetensors(mounted):
    for seed in range(2):
        safetensors.torch.save_file(weights(seed), mounted[0] / "model.safetensors")
        assert_same(safetensors.torch.load_file(mounted[1] / "model.safetensors"), weights(seed))
    with safetensors.safe_open(mounted[2] / "model.safetensors", "pt") as file:
        assert torch.equal(file.get_slice("large")[1000:1003], weights(1)["large"][1000:1003])


def test_numpy_memmap(mounted):
    expected = numpy.random.default_rng(0).integers(1 << 30, size=(3000, 1001))
    mapped = numpy.lib.format.open_memmap(mounted[0] / "a.npy", "w+", expected.dtype, expected.shape)
    mapped[:] = expected
    mapped.flush()
    edited = numpy.load(mounted[1] / "a.npy", mmap_mode="r+")
    assert numpy.array_equal(edited, expected)
    edited[::500] = expected[::500] = -1
    edited.flush()
    for mount in mounted:
        assert numpy.array_equal(numpy.load(mount / "a.npy", mmap_mode="r"), expected)


def test_parquet(mounted):
    rows = numpy.arange(1_000_000)
    table = pyarrow.table({"row": rows, "value": numpy.sin(rows), "part": (rows % 4).astype("int32")})
    pyarrow.parquet.write_table(table, mounted[0] / "t.parquet", row_group_size=100_000)
    for memory_map in (False, True):
        assert pyarrow.parquet.read_table(mounted[1] / "t.parquet", memory_map=memory_map) == table
    pyarrow.parquet.write_to_dataset(table, mounted[1] / "parts", partition_cols=["part"])
    assert (
        pyarrow.dataset.dataset(mounted[2] / "parts", partitioning="hive").to_table().sort_by("row") == table
    )
