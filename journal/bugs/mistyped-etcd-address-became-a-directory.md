# A mistyped address of etcd became a local directory

**Status:** fixed. **Kind:** lost data. **Area:** the stores.

**How it showed.** With `store = "https:/HOST:2379"`, meta served a new volume from a directory named `https:`. Every name was then on one disk, and a standby would have led a store of its own.

**Found by.** Typing mistakes in `catena.toml`, tried on a lab.

**Cause.** Any value without `://` was a directory, unless it had a colon and no slash.

**Fix.** A value is a directory only if it begins with `/` or `./`, or has only the letters of a plain path and does not look like a host. Anything else is refused, with both forms of the address. The file's reader also names the line of a byte that is not UTF-8, and a no-break space or a curly quote that breaks a line.

**Test.** `test_a_mistyped_address_of_etcd_starts_no_server_and_makes_no_directory` in `testing/regressions/test_slips_in_settings.py`, and `each_slip_is_named_with_its_line_and_what_would_do` in `crates/catena/src/settings/tests.rs`.
