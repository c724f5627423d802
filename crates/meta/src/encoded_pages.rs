//! Encodes a page of a listing once, although every host of a job asks for it.
//!
//! An earlier encoding is used only if its page is equal, so nothing is ever invalidated. The volume hands out the same page
//! for as long as it is current, which makes that comparison one of addresses.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use catena_os::Mutex;
use catena_wire::encoding::encode;
use catena_wire::meta::Reply;

use crate::volume::{KEPT_PAGE_LENGTHS, MAX_KEPT_PAGES};

/// The latest pages, each with its encoding. The oldest is first.
#[derive(Default)]
pub struct EncodedPages(Mutex<VecDeque<Arc<(Reply, Bytes)>>>);

impl EncodedPages {
    /// Takes any reply.
    pub fn encode(&self, reply: Reply) -> Bytes {
        let Some(cookie) = first_cookie(&reply) else { return encode(&reply).into() };
        let earlier = self.0.lock().iter().rfind(|page| first_cookie(&page.0) == Some(cookie)).cloned();
        if let Some(page) = earlier.filter(|page| page.0 == reply) {
            return page.1.clone();
        }
        let bytes = Bytes::from(encode(&reply));
        let mut pages = self.0.lock();
        if pages.len() == MAX_KEPT_PAGES {
            pages.pop_front();
        }
        pages.push_back(Arc::new((reply, bytes.clone())));
        bytes
    }
}

/// `None` unless the reply is worth keeping. No two entries of a volume have the same cookie.
fn first_cookie(reply: &Reply) -> Option<u64> {
    let Reply::Listing(page) = reply else { return None };
    KEPT_PAGE_LENGTHS.contains(&page.entries.len()).then(|| page.entries[0].cookie)
}

#[cfg(test)]
mod tests {
    use catena_types::InodeId;
    use catena_wire::meta::{Entry, Kind, Listing};

    use super::*;

    #[test]
    fn only_an_equal_page_shares_an_encoding() {
        let page = |last_inode| {
            let inode = |cookie| InodeId(if cookie == 99 { last_inode } else { cookie });
            let entry =
                |cookie| Entry { name: "name".into(), inode: inode(cookie), kind: Kind::File, cookie };
            let entries = (3..100).map(entry).collect();
            Reply::Listing(
                Listing { parent: InodeId(1), entries, is_last_page: true, newest_cookie: 99 }.into(),
            )
        };
        let pages = EncodedPages::default();
        let [first, same, changed] = [500, 500, 501].map(|last_inode| pages.encode(page(last_inode)));
        assert_eq!(first.as_ptr(), same.as_ptr());
        assert_eq!([first, changed], [500, 501].map(|last_inode| encode(&page(last_inode))));
    }
}
