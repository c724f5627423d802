"""The same libraries with no mount, through `catena://` and batched reads."""

import time

import fsspec
import numpy
import pyarrow
import pyarrow.parquet
import pytest
import torch
from support import LEASE_SECONDS, MIB, noise
from tensors import assert_same, on_ranks, weights

RECORD_BYTES, RECORDS = 300_001, 96


class Records(torch.utils.data.Dataset):
    def __init__(self, client, path):
        self.client, self.file = client, client.open(path)

    def __len__(self):
        return RECORDS

    def __getitems__(self, numbers):
        batch = torch.empty(len(numbers), RECORD_BYTES, dtype=torch.uint8)
        self.client.read_into(
            (self.file, n * RECORD_BYTES, row) for n, row in zip(numbers, batch, strict=True)
        )
        return numbers, batch


@pytest.mark.parametrize("start", ["fork", "forkserver", "spawn"])
def test_loader_workers_read_a_file_that_their_parent_opened_and_then_let_go(client, home, mounted, start):
    data = noise(RECORDS * RECORD_BYTES)
    (mounted[0] / "records").write_bytes(data)
    expected = torch.frombuffer(bytearray(data), dtype=torch.uint8).view(RECORDS, -1)
    dataset = Records(client, f"{home}/records")
    dataset.__getitems__([0, 1])
    loader = torch.utils.data.DataLoader(
        dataset, 8, shuffle=True, num_workers=3, collate_fn=tuple, multiprocessing_context=start
    )
    for _ in range(2):
        seen = []
        for numbers, batch in loader:
            assert torch.equal(batch, expected[numbers])
            seen += numbers
        assert sorted(seen) == list(range(RECORDS))
    began = time.monotonic()
    (mounted[1] / "records").write_bytes(b"")
    assert time.monotonic() - began < LEASE_SECONDS, "a worker's lease was waited out"


def test_tensors_of_any_type_are_written_and_filled_in_place(client, home):
    is_pinned = torch.cuda.is_available()
    saved = {**weights(0), "scalar": torch.tensor(2.5), "flags": torch.arange(MIB) % 3 == 0}
    loaded = {name: torch.zeros_like(tensor, pin_memory=is_pinned) for name, tensor in saved.items()}
    loaded["large"].share_memory_()
    loaded["bias"].requires_grad_()
    with client.open(f"{home}/raw", "w+b") as file:
        client.read_into([(file, file.append(saved[name]), loaded[name]) for name in saved])
        assert_same(loaded, saved)
        with pytest.raises(ValueError, match="contiguous"):
            file.pread_into(loaded["odd"].T, 0)


def test_torch_and_numpy_save_and_load(home, mounted):
    with fsspec.open(f"catena://{home}/model.pt", "wb") as file:
        torch.save(weights(0), file)
    assert_same(torch.load(mounted[0] / "model.pt"), weights(0))
    with fsspec.open(f"catena://{home}/model.pt") as file:
        assert_same(torch.load(file), weights(0))
    with fsspec.open(f"catena://{home}/a.npz", "wb") as file:
        numpy.savez(file, large=weights(0)["large"])
    with fsspec.open(f"catena://{home}/a.npz") as file:
        assert numpy.array_equal(numpy.load(file)["large"], weights(0)["large"])


def test_a_distributed_checkpoint_is_the_same_by_url_and_by_mount(home, mounted):
    on_ranks("save", [f"catena://{home}/step"] * 3)
    on_ranks("load", [f"catena://{home}/step", f"{mounted[0]}/step"])


def test_parquet(fs, home):
    rows = numpy.arange(1_000_000)
    table = pyarrow.table({"row": rows, "value": numpy.sin(rows), "part": rows % 4})
    pyarrow.parquet.write_to_dataset(table, f"{home}/parts", partition_cols=["part"], filesystem=fs)
    found = pyarrow.parquet.read_table(f"{home}/parts", columns=["row", "value"], filesystem=fs)
    assert found.sort_by("row") == table.select(["row", "value"])
