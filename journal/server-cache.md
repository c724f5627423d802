# The server's cache

Reads go around the page cache, so each storage server has a cache of its own, which admits blocks by how often they are read.
`crates/chunks/src/cache/mod.rs` describes it.
