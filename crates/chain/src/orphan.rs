//! Decides what becomes of an orphan that has a bad block which no drive has supplied.
//!
//! Both choices can do harm. A commit replaces the other copies' good blocks with lost ones, including synced bytes
//! beside the write. A drop brings old bytes back if the write was acknowledged, which it may have been, since commits are
//! recorded lazily. So both versions are kept for as long as a holder's answer could change the choice.

use catena_types::Standing;
use catena_types::sabotage::Bug;

/// What became of an orphan on another drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The drive has the version before the orphan, and not the orphan.
    NeverStaged,
    /// It has committed the orphan, or a later version.
    Committed,
    /// It has only staged the orphan, or lacks the version before it too and so has lost writes.
    Unclear,
}

/// The outcome of an [`Action::CheckOrphan`](crate::Action::CheckOrphan).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Blocks that nobody can supply then give errors.
    Commit,
    Drop,
    Wait,
}

impl Verdict {
    /// Takes each holder's standing, and its answer if it has given one.
    pub fn on_damaged_orphan(answers: &[(Standing, Option<Fate>)]) -> Self {
        let any = |least, answer| answers.iter().any(|&(standing, fate)| standing >= least && fate == answer);
        let witness =
            if Bug::OrphanDroppedOnAnyWord.is_on() { Standing::Bystander } else { Standing::Current };
        let is_unacknowledged = any(witness, Some(Fate::NeverStaged));
        if any(Standing::Bystander, Some(Fate::Committed)) || !is_unacknowledged && !any(witness, None) {
            Self::Commit
        } else if any(Standing::Proven, Some(Fate::NeverStaged)) {
            Self::Drop
        } else if any(Standing::Behind, None) && !Bug::OrphanJudgedWithoutHolder.is_on() {
            Self::Wait
        } else if is_unacknowledged {
            Self::Drop
        } else {
            Self::Commit
        }
    }
}
