//! Decides whether a write is an append, goes to its offset, or is refused.
//!
//! A refusal changes the kernel's size. A plain write then comes again at the same offset, and an append at the new size.
//! That is the file's true size, or if the file is too short for a raise, an *invented size*, which it has never had.
//!
//! A successor process starts with no refusals, which costs a writer one more.

use catena_client::WriteKind;

/// Several times the asynchronous writes that the kernel sends at once.
const MAX_REFUSALS: usize = 1024;

/// How a write's offset relates to the [remembered size](super::sizes).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    AtSize,
    AtPassedSize,
    /// A part's length or more past the size, where the later parts of an append lie.
    PastSize,
    Elsewhere,
}

/// What the descriptor's flags say of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Descriptor {
    Plain,
    /// It has `O_APPEND`.
    Appends,
    /// The same, on a kernel that has no `RWF_NOAPPEND`.
    OnlyAppends,
}

/// What a write has in common with a refused one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repetition {
    None,
    AtSameOffset,
    AtInventedSize,
}

/// `seen` is what the caller's system call shows. [`WriteKind::Unknown`] is refused, unless the file ends at its offset.
///
/// With `O_APPEND`, a write goes to its offset only on evidence of `RWF_NOAPPEND`: the flag was seen, the write has come again at
/// the same offset after a refusal, or nothing suggests an append and no part of one can have that offset.
pub fn decide(descriptor: Descriptor, place: Place, seen: WriteKind, repetition: Repetition) -> WriteKind {
    use Place::{AtPassedSize, AtSize, Elsewhere, PastSize};
    use WriteKind::{Append, Offset, Unknown};
    match (descriptor, place, seen, repetition) {
        (Descriptor::OnlyAppends, PastSize, ..) => Unknown,
        (Descriptor::OnlyAppends, ..) | (_, AtSize | AtPassedSize, Append, _) => Append,
        (_, _, Offset, _) | (Descriptor::Plain, PastSize | Elsewhere, ..) | (_, Elsewhere, Unknown, _) => {
            Offset
        }
        (_, PastSize, Append, _) => Unknown,
        (_, AtPassedSize | PastSize | Elsewhere, _, Repetition::AtSameOffset) => Offset,
        (_, AtSize | AtPassedSize, _, Repetition::AtInventedSize) => Append,
        _ => Unknown,
    }
}

/// A write's offset, and the hash of its bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WriteId {
    pub offset: u64,
    pub hash: u64,
}

/// A copy's thread, where it ends in its source, and the source's [epoch](super::sizes::RememberedSize::epoch).
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CopyId {
    pub thread: u32,
    pub end: u64,
    pub epoch: u64,
}

/// The refused writes and copies of one FUSE node.
#[derive(Default)]
pub struct Refusals {
    /// The oldest first.
    writes: Vec<WriteId>,
    copies: Vec<CopyId>,
    pub invented_size: Option<u64>,
}

impl Refusals {
    pub fn add(&mut self, write: WriteId) {
        self.writes.drain(..(self.writes.len() + 1).saturating_sub(MAX_REFUSALS));
        self.writes.push(write);
    }

    /// Call once the kernel's size is past the copy's end. It stays so for the rest of the epoch.
    pub fn add_copy(&mut self, copy: CopyId) {
        self.copies.drain(..(self.copies.len() + 1).saturating_sub(MAX_REFUSALS));
        self.copies.push(copy);
    }

    /// If so, it was not the kernel's size that gave this copy its end.
    pub fn has_copy(&self, copy: CopyId) -> bool {
        self.copies.contains(&copy)
    }

    /// Forgets the refusal that `write` repeats, if any.
    pub fn take(&mut self, write: WriteId) -> Repetition {
        let same = self.writes.iter().position(|&refused| refused == write);
        let found = same.or_else(|| self.writes.iter().position(|refused| refused.hash == write.hash));
        match found.map(|index| self.writes.remove(index)) {
            Some(refused) if refused == write => Repetition::AtSameOffset,
            Some(_) if self.invented_size == Some(write.offset) => Repetition::AtInventedSize,
            _ => Repetition::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use WriteKind::{Append, Offset, Unknown};

    use super::*;

    #[test]
    fn a_write_is_refused_only_if_nothing_shows_what_it_is() {
        for (place, seen, repetition, decided) in [
            (Place::Elsewhere, Unknown, Repetition::None, Offset),
            // The thread has gone on to append the same bytes.
            (Place::Elsewhere, Append, Repetition::None, Offset),
            (Place::AtSize, Append, Repetition::None, Append),
            (Place::AtSize, Offset, Repetition::AtInventedSize, Offset),
            (Place::AtSize, Unknown, Repetition::None, Unknown),
            // The size has come back to the refused offset.
            (Place::AtSize, Unknown, Repetition::AtSameOffset, Unknown),
            (Place::AtSize, Unknown, Repetition::AtInventedSize, Append),
            (Place::AtPassedSize, Append, Repetition::AtSameOffset, Append),
            (Place::AtPassedSize, Unknown, Repetition::None, Unknown),
            (Place::AtPassedSize, Unknown, Repetition::AtSameOffset, Offset),
        ] {
            assert_eq!(
                decide(Descriptor::Plain, place, seen, repetition),
                decided,
                "{place:?}, {seen:?}, {repetition:?}"
            );
        }
    }

    #[test]
    fn with_o_append_a_write_goes_to_its_offset_only_on_evidence() {
        use Descriptor::{Appends, OnlyAppends};
        for case @ (descriptor, place, seen, repetition, decided) in [
            (Appends, Place::AtSize, Append, Repetition::None, Append),
            (Appends, Place::PastSize, Offset, Repetition::None, Offset),
            (Appends, Place::PastSize, Append, Repetition::None, Unknown),
            (Appends, Place::PastSize, Append, Repetition::AtSameOffset, Unknown),
            (Appends, Place::PastSize, Unknown, Repetition::None, Unknown),
            (Appends, Place::PastSize, Unknown, Repetition::AtSameOffset, Offset),
            (Appends, Place::Elsewhere, Unknown, Repetition::None, Offset),
            (Appends, Place::Elsewhere, Append, Repetition::None, Unknown),
            (Appends, Place::Elsewhere, Append, Repetition::AtSameOffset, Offset),
            (OnlyAppends, Place::Elsewhere, Append, Repetition::AtSameOffset, Append),
            (OnlyAppends, Place::PastSize, Append, Repetition::AtSameOffset, Unknown),
        ] {
            assert_eq!(decide(descriptor, place, seen, repetition), decided, "{case:?}");
        }
    }
}
