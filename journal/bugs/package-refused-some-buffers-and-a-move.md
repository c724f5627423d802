# The Python package refused some contiguous buffers, and the move of a link

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Writing a numpy scalar, a ctypes object or an array of `datetime64` raised an exception. fsspec's `mv` of a link onto an existing name in another volume gave `EEXIST`.

**Found by.** An outside tester of the clients.

**Cause.** The native code asks a buffer for a format, a shape and strides, which those objects lack. `mv` created the new link under its final name.

**Fix.** The package passes a view that has them. `mv` creates the link under a hidden name, and renames it.
A tester found that the first version made writes fail while another thread was importing numpy. `test_a_file_can_be_written_while_another_thread_imports_a_library` checks that.

**Cost.** Not measured.

**Test.** `test_scalars_ctypes_objects_and_arrays_of_times_are_buffers` in `python/tests/test_files.py`, and `test_a_link_replaces_a_link_in_another_volume` in `python/tests/test_fsspec.py`.
