//! What a client has done since it started.

/// One client's totals of reads, writes, hedges and retries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Counts each piece of a batch.
    pub reads: u64,
    pub read_bytes: u64,
    /// Requests sent while another for the same piece was still out.
    pub hedges: u64,
    pub hedges_won: u64,
    /// Requests for a piece that were refused or lost.
    pub failed_read_attempts: u64,
    pub checksum_mismatches: u64,
    pub writes: u64,
    pub written_bytes: u64,
    pub write_retries: u64,
    /// Versions of chains that the manager has sent.
    pub chains_received: u64,
}
