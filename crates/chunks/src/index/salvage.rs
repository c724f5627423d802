//! Finds the pages of a damaged index that can still be believed.
//!
//! redb's own check ends at the first bad page, and says nothing of those beyond it. This walk follows the same checksums
//! from the header down, and goes on past a bad page. It reads version 3 of redb's file format. If it misread a page, the
//! checksum would not match, so a mistake here can only leave pages out.

use catena_types::ChainId;
use catena_types::xxh3::xxh3_128;
use redb::StorageBackend;

use super::backend::{KnownPages, PAGE_BYTES};

const HEADER_BYTES: usize = 320;
/// The width of the keys that begin with a chain.
const CHUNK_KEY_BYTES: usize = 28;
const LEAF: u8 = 1;
const BRANCH: u8 = 2;

/// A page, and what its parent says of it.
#[derive(Clone, Copy)]
struct Link {
    page: u64,
    checksum: u128,
    tree: Tree,
}

/// What is needed to parse the pages of one tree. A width is `None` if it varies.
#[derive(Clone, Copy)]
struct Tree {
    key_bytes: Option<usize>,
    value_bytes: Option<usize>,
    /// Each value defines a table, which is another tree.
    lists_tables: bool,
    /// The first and the last chain that this part of the tree may have, if its keys begin with a chain.
    chains: Option<(u32, u32)>,
}

/// The pages that match the checksum in their parent, as do all their ancestors. No other can be read through the result.
pub fn intact_pages(file: &impl StorageBackend) -> KnownPages {
    let (mut intact, mut header) = (KnownPages::refusing_others(), [0; HEADER_BYTES]);
    let mut links = file.read(0, &mut header).map_or_else(|_| Vec::new(), |()| roots(&header));
    while let Some(link) = links.pop() {
        if let Some((offset, page)) = read_page(file, &header, link.page)
            && let Some(children) = children_if_intact(&page, link)
        {
            intact.record(offset, &page);
            links.extend(children);
        } else {
            let (first, last) = link.tree.chains.unwrap_or((0, u32::MAX));
            intact.damaged_chains.push((ChainId(first), ChainId(last)));
        }
    }
    intact.damaged_chains.sort_unstable();
    intact.damaged_chains.dedup();
    intact
}

/// The roots of the last commit: that of our tables, and that of redb's own.
fn roots(header: &[u8; HEADER_BYTES]) -> Vec<Link> {
    let commit = &header[64 + 128 * usize::from(header[9] & 1)..];
    let tree = Tree { key_bytes: None, value_bytes: None, lists_tables: true, chains: None };
    let present = [(commit[1], 8), (commit[2], 40)].into_iter().filter(|&(is_present, _)| is_present != 0);
    present.filter_map(|(_, at)| link_at(commit, at, at + 8, tree)).collect()
}

/// A page's number holds its size, its region of the file, and its place in that region.
fn read_page(file: &impl StorageBackend, header: &[u8], number: u64) -> Option<(u64, Vec<u8>)> {
    let (header_pages, data_pages) = (size_at(header, 16)? as u64, size_at(header, 20)? as u64);
    let (order, region) = (number >> 59, number >> 20 & 0xf_ffff);
    let first = 1 + region * (header_pages + data_pages) + header_pages + (number << order & 0xf_ffff);
    let (offset, length) = (first.checked_mul(PAGE_BYTES)?, PAGE_BYTES << order);
    let mut page = (offset.checked_add(length)? <= file.len().ok()?).then(|| vec![0; length as usize])?;
    file.read(offset, &mut page).ok().map(|()| (offset, page))
}

fn children_if_intact(page: &[u8], Link { checksum, tree, .. }: Link) -> Option<Vec<Link>> {
    let count = usize::from(u16::from_le_bytes(bytes_at(page, 2)?));
    let (used_bytes, children) = match page[0] {
        LEAF if count > 0 => parse_leaf(page, count, tree)?,
        BRANCH if count > 0 => parse_branch(page, count, tree)?,
        _ => return None,
    };
    (xxh3_128(page.get(..used_bytes)?) == checksum).then_some(children)
}

/// A leaf has the ends of its keys and of its values, if their widths vary, then the keys, and then the values.
fn parse_leaf(page: &[u8], count: usize, tree: Tree) -> Option<(usize, Vec<Link>)> {
    let ends_bytes = |width: Option<usize>| if width.is_some() { 0 } else { 4 * count };
    let value_ends = 4 + ends_bytes(tree.key_bytes);
    let keys = value_ends + ends_bytes(tree.value_bytes);
    let mut end =
        tree.key_bytes.map(|width| keys + count * width).or_else(|| size_at(page, value_ends - 4))?;
    let mut tables = Vec::new();
    for number in 0..count {
        let start = end;
        end =
            tree.value_bytes.map(|width| start + width).or_else(|| size_at(page, value_ends + 4 * number))?;
        tables.extend(page.get(start..end).filter(|_| tree.lists_tables).and_then(root_of_table));
    }
    Some((end, tables))
}

/// A branch has its children's checksums, their numbers, the ends of its keys if their widths vary, and the keys.
fn parse_branch(page: &[u8], count: usize, tree: Tree) -> Option<(usize, Vec<Link>)> {
    let (numbers, rest) = (8 + 16 * (count + 1), 8 + 24 * (count + 1));
    let end =
        tree.key_bytes.map(|width| rest + count * width).or_else(|| size_at(page, rest + 4 * (count - 1)))?;
    let chain_of_key =
        |key| bytes_at(page, rest + key * CHUNK_KEY_BYTES).filter(|_| key < count).map(u32::from_le_bytes);
    let children = (0..=count).map(|child| {
        let (before, after) = (child.checked_sub(1).and_then(chain_of_key), chain_of_key(child));
        let chains = tree.chains.map(|(first, last)| (before.unwrap_or(first), after.unwrap_or(last)));
        link_at(page, numbers + 8 * child, 8 + 16 * child, Tree { chains, ..tree })
    });
    Some((end, children.collect::<Option<_>>()?))
}

/// `None` for an empty table. Each optional field of a definition follows a byte that says whether it is there.
fn root_of_table(definition: &[u8]) -> Option<Link> {
    let has = |at: usize| definition.get(at - 1).is_some_and(|&is_present| is_present != 0);
    let width = |at| size_at(definition, at).filter(|_| has(at));
    let chains = (width(43) == Some(CHUNK_KEY_BYTES)).then_some((0, u32::MAX));
    let tree = Tree { key_bytes: width(43), value_bytes: width(48), lists_tables: false, chains };
    link_at(definition, 10, 18, tree).filter(|_| has(10))
}

fn link_at(bytes: &[u8], number_at: usize, checksum_at: usize, tree: Tree) -> Option<Link> {
    let page = u64::from_le_bytes(bytes_at(bytes, number_at)?);
    Some(Link { page, checksum: u128::from_le_bytes(bytes_at(bytes, checksum_at)?), tree })
}

fn size_at(bytes: &[u8], at: usize) -> Option<usize> {
    bytes_at(bytes, at).map(|bytes| u32::from_le_bytes(bytes) as usize)
}

fn bytes_at<const LENGTH: usize>(bytes: &[u8], at: usize) -> Option<[u8; LENGTH]> {
    bytes.get(at..)?.first_chunk().copied()
}
