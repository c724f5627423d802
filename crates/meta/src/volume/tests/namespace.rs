use bytes::Bytes;

use super::*;

pub(super) fn rename(from: (InodeId, &str), to: (InodeId, &str), how: RenameMode) -> Operation {
    Operation::Rename {
        parent: from.0,
        name: from.1.into(),
        new_parent: to.0,
        new_name: to.1.into(),
        mode: how,
        requester: Requester::ROOT,
    }
}

fn list(rig: &mut Rig, after: u64, limit: u32) -> Listing {
    let Ok(Reply::Listing(listing)) = rig.call(A, Operation::List { directory: ROOT, after, limit }) else {
        panic!()
    };
    Listing::clone(&listing)
}

#[test]
fn a_rename_refuses_what_posix_refuses() {
    let mut rig = Rig::new();
    let outer = rig.make(ROOT, "outer", Kind::Directory);
    let inner = rig.make(outer, "inner", Kind::Directory);
    rig.make(ROOT, "empty", Kind::Directory);
    rig.make(ROOT, "file", Kind::File);
    for (from, to, how, error) in [
        ((ROOT, "outer"), (inner, "x"), RenameMode::Replace, Error::Invalid),
        ((ROOT, "outer"), (outer, "x"), RenameMode::Replace, Error::Invalid),
        ((outer, "inner"), (ROOT, "outer"), RenameMode::Exchange, Error::Invalid),
        ((ROOT, "empty"), (ROOT, "outer"), RenameMode::Replace, Error::NotEmpty),
        ((ROOT, "file"), (ROOT, "empty"), RenameMode::Replace, Error::IsDirectory),
        ((ROOT, "empty"), (ROOT, "file"), RenameMode::Replace, Error::NotDirectory),
        ((ROOT, "file"), (ROOT, "empty"), RenameMode::NoReplace, Error::Exists),
        ((ROOT, "file"), (ROOT, "x"), RenameMode::Exchange, Error::NotFound),
        ((ROOT, "x"), (ROOT, "file"), RenameMode::Replace, Error::NotFound),
        ((ROOT, "file"), (ROOT, &*"x".repeat(256)), RenameMode::Replace, Error::NameTooLong),
        ((ROOT, "file"), (ROOT, "a/b"), RenameMode::Replace, Error::Invalid),
        ((ROOT, "file"), (VolumeId(1).root(), "x"), RenameMode::Replace, Error::CrossVolume),
    ] {
        assert_eq!(rig.call(A, rename(from, to, how)), Err(error), "{from:?} to {to:?}");
    }
}

#[test]
fn only_their_owners_take_entries_from_a_sticky_directory_or_move_an_unwritable_directory() {
    let mut rig = Rig::new();
    let sticky = rig.make(ROOT, "sticky", Kind::Directory);
    for (parent, name, kind) in [(sticky, "file", Kind::File), (ROOT, "file", Kind::File)] {
        rig.make(parent, name, kind);
    }
    let (open, closed) =
        (rig.make(ROOT, "open", Kind::Directory), rig.make(sticky, "closed", Kind::Directory));
    let team = rig.make(open, "team", Kind::Directory);
    for (inode, permissions) in [(sticky, 0o1777), (closed, 0o755), (team, 0o775)] {
        let changes = AttributeChanges { permissions: Some(permissions), ..Default::default() };
        rig.call(A, Operation::SetAttributes { inode, changes }).unwrap();
    }
    let user = Requester::user(4242);
    let rename_as = |user: &Requester, from, to, how| {
        let mut operation = rename(from, to, how);
        let Operation::Rename { requester: by, .. } = &mut operation else { unreachable!() };
        by.clone_from(user);
        operation
    };
    let remove = |name: &str, directory| Operation::Remove {
        parent: sticky,
        name: name.into(),
        directory,
        renew_parent: false,
        requester: user.clone(),
    };
    for (operation, error) in [
        (remove("file", false), Error::Sticky),
        (remove("closed", true), Error::Sticky),
        (rename_as(&user, (sticky, "file"), (ROOT, "x"), RenameMode::Replace), Error::Sticky),
        (rename_as(&user, (ROOT, "file"), (sticky, "file"), RenameMode::Replace), Error::Sticky),
        (rename_as(&user, (open, "team"), (ROOT, "x"), RenameMode::Replace), Error::MayNotMove),
        (rename_as(&user, (ROOT, "file"), (open, "team"), RenameMode::Exchange), Error::MayNotMove),
    ] {
        assert_eq!(rig.call(A, operation.clone()), Err(error), "{operation:?}");
    }
    let member = Requester { groups: Some(vec![rig.stat(team).gid]), ..user.clone() };
    rig.call(A, rename_as(&user, (open, "team"), (open, "renamed"), RenameMode::Replace)).unwrap();
    rig.call(A, rename_as(&member, (open, "renamed"), (ROOT, "moved"), RenameMode::Replace)).unwrap();
}

#[test]
fn a_change_of_attributes_goes_by_the_owners_and_the_mode_that_the_inode_has_by_then() {
    use catena_wire::meta::{Owners, SetIdRule};

    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    let mut set = |changes| {
        rig.call(A, Operation::SetAttributes { inode, changes }).map(|_| rig.stat(inode).permissions)
    };
    let chmod = |permissions| AttributeChanges { permissions: Some(permissions), ..Default::default() };
    set(AttributeChanges { uid: Some(2), gid: Some(2), ..chmod(0o6700) }).unwrap();
    let if_owned_by = Some(Owners { uid: 1, gid: 2 });
    assert_eq!(set(AttributeChanges { if_owned_by, ..chmod(0o777) }), Err(Error::OwnersChanged));
    // The sender saw the mode 4777.
    let clear = |rule| AttributeChanges { clear_set_id: Some(rule), ..chmod(0o777) };
    assert_eq!(set(clear(SetIdRule::Chown)), Ok(0o2700));
    assert_eq!([set(clear(SetIdRule::Write)), set(clear(SetIdRule::Write))], [Ok(0o700); 2]);
}

#[test]
fn exchanging_a_directory_with_a_file_moves_its_link_and_its_parent() {
    let mut rig = Rig::new();
    let outer = rig.make(ROOT, "outer", Kind::Directory);
    let inner = rig.make(outer, "inner", Kind::Directory);
    let file = rig.make(ROOT, "file", Kind::File);
    rig.call(B, rename((ROOT, "file"), (outer, "inner"), RenameMode::Exchange)).unwrap();
    assert_eq!((rig.lookup(ROOT, "file"), rig.lookup(outer, "inner")), (Ok(inner), Ok(file)));
    assert_eq!(rig.lookup(inner, ".."), Ok(ROOT));
    assert_eq!((rig.stat(ROOT).links, rig.stat(outer).links), (4, 2));
}

#[test]
fn renaming_one_link_onto_another_of_the_same_file_does_nothing() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "one", Kind::File);
    rig.info(A, Operation::Link { inode, parent: ROOT, name: "two".into() });
    rig.call(A, rename((ROOT, "one"), (ROOT, "two"), RenameMode::Replace)).unwrap();
    assert_eq!((rig.lookup(ROOT, "one"), rig.stat(inode).links), (Ok(inode), 2));
}

#[test]
fn a_listing_meets_each_lasting_name_once_whatever_changes_around_it() {
    let mut rig = Rig::new();
    (0..100).for_each(|number| _ = rig.make(ROOT, &format!("kept-{number}"), Kind::File));
    let (mut after, mut seen) = (0, Vec::new());
    for round in 0.. {
        let listing = list(&mut rig, after, 7);
        after = listing.entries.last().unwrap().cookie;
        seen.extend(listing.entries.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()));
        if listing.is_last_page {
            break;
        }
        for victim in [round, 99 - round] {
            rig.make(ROOT, "new", Kind::File);
            rig.call(A, rename((ROOT, "new"), (ROOT, &format!("kept-{victim}")), RenameMode::Replace))
                .unwrap();
        }
    }
    assert_eq!(seen, (0..100).map(|number| format!("kept-{number}")).collect::<Vec<_>>());
}

#[test]
fn a_set_group_id_directory_passes_on_its_group_and_its_bit() {
    let mut rig = Rig::new();
    let shared = NewInode { permissions: 0o2775, gid: 77, ..new_inode(Kind::Directory) };
    let shared = rig.info(A, create(ROOT, "shared", shared)).inode;
    for (kind, permissions) in [(Kind::File, 0o644), (Kind::Directory, 0o2644)] {
        let attributes = rig.info(A, create(shared, &format!("{kind:?}"), new_inode(kind))).attributes;
        assert_eq!((attributes.uid, attributes.gid, attributes.permissions), (5, 77, permissions));
    }
}

#[test]
fn nothing_can_be_created_in_a_removed_directory() {
    let mut rig = Rig::new();
    let directory = rig.make(ROOT, "gone", Kind::Directory);
    rig.call(
        A,
        Operation::Remove {
            parent: ROOT,
            name: "gone".into(),
            directory: true,
            renew_parent: false,
            requester: Requester::ROOT,
        },
    )
    .unwrap();
    assert_eq!(rig.call(B, create(directory, "x", new_inode(Kind::File))), Err(Error::NotFound));
}

#[test]
fn extended_attributes_obey_their_flags_and_limits() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    let set = |length, how| Operation::SetXattr {
        inode,
        name: "user.x".into(),
        value: vec![7; length].into(),
        mode: how,
    };
    assert_eq!(rig.call(A, set(1, XattrMode::Replace)), Err(Error::NoXattr));
    assert_eq!(rig.call(A, set(70_000, XattrMode::Any)), Err(Error::NoSpace));
    rig.call(A, set(1, XattrMode::Create)).unwrap();
    assert_eq!(rig.call(A, set(1, XattrMode::Create)), Err(Error::Exists));
    assert_eq!(
        rig.call(B, Operation::GetXattr { inode, name: "user.x".into() }),
        Ok(Reply::Bytes(Bytes::from(vec![7])))
    );
    assert!(rig.stat(inode).has_xattrs);
    rig.call(A, Operation::RemoveXattr { inode, name: "user.x".into() }).unwrap();
    assert!(!rig.stat(inode).has_xattrs);
}

#[test]
fn a_graft_leads_to_its_volume_and_stays_put() {
    let mut rig = Rig::new();
    let graft = |volume| Operation::Graft {
        parent: ROOT,
        name: "data".into(),
        volume: VolumeId(volume),
        needs_lock: false,
    };
    assert_eq!(rig.call(A, graft(0)), Err(Error::Invalid));
    rig.call(A, graft(2)).unwrap();
    let lookup = Operation::Lookup { parent: ROOT, name: "data".into(), want: Want::Name };
    assert_eq!(rig.call(B, lookup), Ok(Reply::Volume(VolumeId(2))));
    assert_eq!(rig.call(A, rename((ROOT, "data"), (ROOT, "x"), RenameMode::Replace)), Err(Error::VolumeRoot));

    let mut second = Rig::with(Settings { volume: VolumeId(2), ..Settings::default() });
    assert_eq!(VolumeId::of(second.make(VolumeId(2).root(), "file", Kind::File)), VolumeId(2));
}

#[test]
fn a_full_volume_refuses_creates_until_something_is_deleted() {
    let mut rig = Rig::with(Settings { max_inodes: 2, ..Settings::default() });
    rig.make(ROOT, "one", Kind::File);
    assert_eq!(rig.call(A, create(ROOT, "two", new_inode(Kind::File))), Err(Error::VolumeFull));
    rig.call(A, unlink("one")).unwrap();
    rig.pass(Duration::from_secs(2));
    rig.make(ROOT, "two", Kind::File);
}

#[test]
fn a_survey_names_the_files_on_a_chain() {
    let mut rig = Rig::new();
    let inode = rig.make_written("long", 3 * CHUNK);
    rig.make_written("short", 2 * CHUNK);
    let directory = rig.make(ROOT, "directory", Kind::Directory);
    rig.info(A, Operation::Link { inode, parent: directory, name: "link".into() });
    let paths = vec!["/long".into(), "/directory/link".into()];
    assert_eq!(
        rig.ask(Request::FilesOnChains { chains: vec![ChainId(2)], after: None }),
        Ok(Reply::FilesOnChains { paths, next: None })
    );
}

#[test]
fn emptying_a_directory_recalls_names_ahead_and_gives_its_lease_back() {
    let mut rig = Rig::new();
    let names = ["a", "b", "c", "d"];
    for name in names {
        rig.info(B, create(ROOT, name, new_inode(Kind::File)));
    }
    rig.call(A, unlink("c")).unwrap();
    let names_recalled = |rig: &mut Rig| {
        rig.notices(B).iter().filter(|notice| matches!(notice, Notice::Recall(it) if it.names)).count()
    };
    assert_eq!(names_recalled(&mut rig), 1);
    rig.call(A, unlink("a")).unwrap();
    assert_eq!(names_recalled(&mut rig), 3);

    rig.peer(B).behaviour = Behaviour::Manual;
    let (name, by) = ("b".into(), Requester::ROOT);
    let parent = rig.info(
        A,
        Operation::Remove { parent: ROOT, name, directory: false, renew_parent: true, requester: by },
    );
    assert_eq!(
        (parent.inode, mode(&parent), parent.attributes.modified),
        (ROOT, LeaseMode::Cached, rig.stat(ROOT).modified)
    );
}

#[test]
fn a_page_of_a_survey_is_short_however_many_chunks_and_runs_its_files_have() {
    let mut rig = Rig::new();
    let inode = rig.make(ROOT, "file", Kind::File);
    // Looking at each of these chunks would take minutes.
    let stripe = catena_types::Stripe::of_cluster(1 << 20, inode).unwrap();
    let run = |it: u64| Run { indexes: it << 21..(it + 1) << 21, generation: it + 1, stripe: stripe.clone() };
    let bound = (0..100_000).map(run).collect();
    rig.volume.change(crate::tree::Change::Layout { inode, unbound: 0..0, bound });
    for name in 0..100 {
        rig.info(A, Operation::Link { inode, parent: ROOT, name: name.to_string().into() });
    }
    let page = rig.ask(Request::FilesOnChains { chains: vec![ChainId(1 << 20)], after: None });
    assert!(matches!(page, Ok(Reply::FilesOnChains { paths, next: Some(_) }) if paths.is_empty()));
}
