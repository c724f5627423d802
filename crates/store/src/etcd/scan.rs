//! Reads a range in pages, all at the revision of the first.

use std::sync::Arc;

use super::messages::{self, Range, RangeAnswer};
use super::{Role, TIMEOUT, TIMEOUT_PER_KEY};
use crate::{Entry, Expired, key_after, prefix_end};

/// etcd counts all the keys that remain for each page, so pages grow as large as their bytes allow.
const FIRST_PAGE_KEYS: usize = 512;
const MAX_PAGE_KEYS: usize = 65_536;
const PAGE_BYTES: usize = 8 << 20;

pub struct Scan {
    role: Arc<Role>,
    /// What is left to read, if anything.
    rest: Option<Range>,
}

impl Scan {
    pub fn new(role: Arc<Role>, start: &[u8], end: Option<&[u8]>) -> Self {
        let key = role.data_key(start);
        let end = end.map(|end| role.data_key(end)).or_else(|| prefix_end(&role.data_prefix));
        let rest = end.map(|end| Range { key, end, limit: FIRST_PAGE_KEYS as i64, ..Range::default() });
        Self { role, rest }
    }

    #[cfg(test)]
    pub fn pin_to(&mut self, revision: i64) {
        self.rest.iter_mut().for_each(|rest| rest.revision = revision);
    }

    /// For the next page only.
    pub fn limit_page(&mut self, keys: usize) {
        self.rest.iter_mut().for_each(|rest| rest.limit = keys as i64);
    }

    pub async fn next_page(&mut self) -> Result<Vec<Entry>, Expired> {
        let Some(rest) = &mut self.rest else { return Ok(Vec::new()) };
        let answer = read_page(&self.role, rest).await?;
        match answer.entries.last().filter(|_| answer.more) {
            Some(last) => {
                let bytes: usize =
                    answer.entries.iter().map(|entry| entry.key.len() + entry.value.len()).sum();
                rest.key = key_after(&last.key);
                rest.limit =
                    (PAGE_BYTES * answer.entries.len() / bytes.max(1)).clamp(1, MAX_PAGE_KEYS) as i64;
            }
            None => self.rest = None,
        }
        let prefix = self.role.data_prefix.len();
        let entries = answer.entries.into_iter();
        Ok(entries.filter_map(|entry| Some((entry.key.get(prefix..)?.to_vec(), entry.value))).collect())
    }
}

async fn read_page(role: &Arc<Role>, range: &mut Range) -> Result<RangeAnswer, Expired> {
    let time_limit = TIMEOUT + TIMEOUT_PER_KEY * range.limit as u32;
    loop {
        if let Ok(answer) = role.client.call::<_, RangeAnswer>(messages::RANGE, range, time_limit).await {
            if range.revision == 0 {
                range.revision = answer.header.revision;
            }
            if let Ok(answer) = role.mend(range, answer).await {
                return Ok(answer);
            }
        }
        range.revision = equivalent_revision(role, range.revision).await?;
    }
}

/// The newest revision, if the role's keys are the same in it as they were in `revision`.
async fn equivalent_revision(role: &Role, revision: i64) -> Result<i64, Expired> {
    let answer = role.read_newest(&Range::of(&role.serial_key), TIMEOUT).await;
    let unchanged = answer.entries.iter().all(|serial| serial.mod_revision <= revision);
    // etcd refuses a future revision as it refuses a compacted one. A store that has gone back has other keys.
    if unchanged && answer.header.revision >= revision { Ok(answer.header.revision) } else { Err(Expired) }
}
