//! Counts the protocol paths that a run took, to show that a passing run exercised them.

macro_rules! paths {
    ($($name:ident $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Path {
            $(#[doc = $text] $name,)*
        }

        impl Path {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            pub fn description(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }
        }
    };
}

paths! {
    Read "reads answered",
    Write "writes acknowledged",
    Fence "fences acknowledged",
    Fenced "writes refused by a fence",
    RetryRecognised "retries answered without writing again",
    Forgotten "writes that met a forgotten history",
    Indeterminate "writes given up in doubt",
    StaleClient "requests with an old chain version",
    ReadAtEvicted "reads that reached an evicted member that did not know it yet",
    Query "version queries",
    ServedStaged "reads served from a version not yet committed locally",
    Unchanged "reads answered from the client's copy, which a replica found current",
    FetchShared "reads answered by another reader's fetch",
    FetchAbandoned "fetches given up while other readers waited",
    FirstCopyWon "new chunks bound to the first chain that was tried",
    HedgeWon "new chunks bound to a later one",
    RaceRepeated "races begun again because every chain refused",
    OverwriteWaited "overwrites that waited for a race",
    ChunkMoved "chunks of an earlier ownership rewritten as new ones",
    OwnerCommit "commits of an owner's size and layout",
    Collected "losing and replaced copies deleted",
    Swept "losers that landed after their deletion, and were swept",
    Resend "stages reported missing",
    RollForward "stages sent on from an earlier chain version",
    Abort "writes dropped for want of room downstream",
    Copy "chunks copied to a joiner",
    ChangesCopied "copies of only the bytes that a joiner had missed",
    OrphanConfirmed "staged versions that a joiner was told to commit",
    UrgentCopy "copies that a live write waited for",
    ExtraRemoved "chunks that a resync removed",
    LaterPage "resync pages after the first",
    Discard "copies discarded",
    HeadEvicted "heads evicted",
    MiddleEvicted "middles evicted",
    TailEvicted "tails evicted",
    CutOffEvicted "live members evicted for a cut between neighbours",
    SlowEvicted "slow members that left a chain while they were up",
    BackgroundJoin "joins that began in the background",
    JoinerDropped "joiners dropped",
    Promotion "joiners promoted",
    Move "copies moved to drain or rebalance",
    Next "chains whose members changed places",
    Heirs "chains frozen with heirs",
    HeirsDropped "heirs dropped so that the only member could commit",
    HeirTookOver "heirs that took a chain over",
    RestartedTookOver "restarted members that took a chain over",
    LeaseHandedBack "grants that withheld a lease",
    ServedOnPromises "reads and writes answered without a lease from the manager",
    VersionDeferred "grants whose chain version had to wait for a promise",
    VersionFromPeer "chain versions that came with a request for a promise",
    Failover "manager failovers",
    Handover "terms handed to a standby that more servers reached",
    ValidityExpired "heartbeats turned away by a leader whose validity had lapsed",
    FencedCommit "commits of a deposed manager refused",
    Crash "server crashes",
    PowerLoss "power losses of the whole cluster",
    UnsyncedLost "unsynced writes and commit marks lost",
    OrphanRecovered "staged versions found after a restart",
    MachineLost "machines lost with a server and the leading manager",
    Pause "pauses",
    Partition "partitions and slow links",
    DriveFailed "drives failed",
    Wipe "drives wiped",
    OldCopy "drives replaced by old copies",
    RecentCopy "drives replaced in a power loss by copies of a moment before",
    UnreconciledAhead "versions that an unreconciled replica kept, as the chain lacked them",
    SeveralRolledBack "power losses in which several servers' drives lost their last writes",
    LostEverywhere "chains whose holders had all lost a write",
    LastMemberDestroyed "members destroyed while the others were down",
    UncomparedTookOver "unproven chains taken over by a holder that was no longer an heir",
    FormerHolderTrusted "chains taken over by a dropped heir or an old copy, at the operator's word",
    ServerForgotten "orders to forget a server",
    Trusted "orders to trust unproven chains after an outage",
    ServedBesideFull "outages after which the chains served reads although drives stayed full",
    ServedBesideHung "outages after which the chains served reads although a drive stayed hung",
    Abandoned "chains abandoned",
    RepairedFromFormerMember "blocks that every member had lost, repaired from a former member",
    LossInDoubt "checks at which a rollback covered the lost writes, and not all earlier ones",
    RollbackUndone "checks at which a rollback had been undone",
    ServedUnproven "checks at which an unproven chain lacked writes, and could serve earlier ones",
    ChainLost "chains whose last copies were destroyed, and that then served nothing",
}

#[derive(Clone, Debug)]
/// How often each counted path was taken.
pub struct Coverage([u64; Path::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Path::ALL.len()])
    }
}

impl Coverage {
    pub fn count(&self, path: Path) -> u64 {
        self.0[path as usize]
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }

    pub(super) fn add(&mut self, path: Path, count: impl Into<u64>) {
        self.0[path as usize] += count.into();
    }

    pub(super) fn hit(&mut self, path: Path) {
        self.add(path, true);
    }
}
