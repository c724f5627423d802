//! Lists directories a page at a time. An offset is the cookie of an entry, which never changes, so an
//! entry that exists throughout a listing appears exactly once whatever happens around it.
//!
//! A new name always gets a higher cookie than any before it, under any meta leader. A listing stops at the highest
//! cookie that the directory had when it began, so it ends however fast names are added or renamed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use catena_types::InodeId;
use catena_wire::meta::{Entry, FIRST_COOKIE, Kind, Listing, Operation, Reply};

use crate::session::Session;
use crate::{Error, Result};

const PAGE_ENTRIES: u32 = 1024;
/// Any user can leave listings open, so beyond this many bytes in all, pages are not kept between calls.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// About what one call takes.
const UNKEPT_PAGE_ENTRIES: u32 = 128;

/// The memory of this process's pages.
static PAGE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One name in a directory listing.
#[derive(Clone, Copy, Debug)]
pub struct DirectoryEntry<'a> {
    pub name: &'a [u8],
    pub inode: InodeId,
    pub kind: Kind,
    /// The offset at which the listing continues after this entry.
    pub next_offset: u64,
}

/// One handle's listing in progress. The caller supplies the offset; the cursor remembers where the listing stops.
pub(crate) struct DirectoryCursor {
    /// Where the listing stops, once its first page has been fetched.
    last_cookie: Option<u64>,
    /// The page that was fetched last.
    page: Option<Page>,
}

/// The first entries whose cookies are above `after`.
struct Page {
    after: u64,
    listing: Listing,
    bytes: usize,
    /// Whether it may outlast the call that fetched it.
    is_kept: bool,
}

impl Drop for Page {
    fn drop(&mut self) {
        PAGE_BYTES.fetch_sub(self.bytes, Relaxed);
    }
}

impl Page {
    /// `last_cookie` is where the listing stops, unless this is its first page.
    fn fetch(session: &Session, directory: InodeId, after: u64, last_cookie: Option<u64>) -> Result<Self> {
        let is_kept = PAGE_BYTES.load(Relaxed) < MAX_KEPT_BYTES;
        let limit = if is_kept { PAGE_ENTRIES } else { UNKEPT_PAGE_ENTRIES };
        let operation = Operation::List { directory, after, limit };
        let Reply::Listing(listing) = session.call(operation)? else {
            return Err(Error::unexpected_reply());
        };
        let mut listing = Arc::unwrap_or_clone(listing);
        if let Some(last_cookie) = last_cookie {
            listing.is_last_page |= listing.entries.last().is_some_and(|entry| entry.cookie >= last_cookie);
            listing.entries.retain(|entry| entry.cookie <= last_cookie);
            listing.newest_cookie = last_cookie;
        }
        let dots = [(".", directory, FIRST_COOKIE - 2), ("..", listing.parent, FIRST_COOKIE - 1)];
        let dots = dots.map(|(name, inode, cookie)| Entry {
            name: name.into(),
            inode,
            kind: Kind::Directory,
            cookie,
        });
        listing.entries.splice(..0, dots.into_iter().filter(|dot| dot.cookie > after));
        let bytes = listing.entries.iter().map(|entry| size_of::<Entry>() + entry.name.len()).sum();
        PAGE_BYTES.fetch_add(bytes, Relaxed);
        Ok(Self { after, listing, bytes, is_kept })
    }

    /// `None` if the entries after `offset` are not in this page.
    fn entries_after(&self, offset: u64) -> Option<&[Entry]> {
        let entries = &self.listing.entries;
        let rest = &entries[entries.partition_point(|entry| entry.cookie <= offset)..];
        (offset >= self.after && (self.listing.is_last_page || !rest.is_empty())).then_some(rest)
    }
}

impl DirectoryCursor {
    pub fn new(last_cookie: Option<u64>) -> Self {
        Self { last_cookie, page: None }
    }

    pub fn last_cookie(&self) -> Option<u64> {
        self.last_cookie
    }

    /// As [`Client::readdir`](crate::Client::readdir).
    pub fn read(
        &mut self,
        session: &Session,
        directory: InodeId,
        offset: u64,
        accept: impl FnMut(DirectoryEntry<'_>) -> bool,
    ) -> Result<()> {
        let outcome = self.read_pages(session, directory, offset, accept);
        self.page.take_if(|page| !page.is_kept);
        outcome
    }

    fn read_pages(
        &mut self,
        session: &Session,
        directory: InodeId,
        mut offset: u64,
        mut accept: impl FnMut(DirectoryEntry<'_>) -> bool,
    ) -> Result<()> {
        loop {
            let page = match self.page.as_ref().filter(|_| offset > 0) {
                Some(page) if page.entries_after(offset).is_some() => page,
                _ => {
                    let page =
                        Page::fetch(session, directory, offset, self.last_cookie.filter(|_| offset > 0))?;
                    self.last_cookie = Some(page.listing.newest_cookie);
                    &*self.page.insert(page)
                }
            };
            for entry in page.entries_after(offset).ok_or_else(Error::unexpected_reply)? {
                offset = entry.cookie;
                if !accept(DirectoryEntry {
                    name: &entry.name,
                    inode: entry.inode,
                    kind: entry.kind,
                    next_offset: offset,
                }) {
                    return Ok(());
                }
            }
            if page.listing.is_last_page {
                return Ok(());
            }
        }
    }
}
