//! Signals to the mount, and to its callers.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use catena_lab::{Kind, poll};
use rustix::process::{Pid, Signal, kill_process};

use crate::{LIMIT, MIB, await_call, eventually, exit_of, lab, lab_skipping_silent_witnesses, open, shell};

#[test]
fn sigterm_saves_what_was_written_and_unmounts_despite_open_files() {
    let (lab, here, there) = lab();
    let mut file = open(&here);
    file.write_all(b"never synced").unwrap();
    let mount = Kind::Mount.node(0);
    kill_process(Pid::from_raw(lab.process_id(mount).unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    eventually(|| lab.process_id(mount).is_none());
    assert_eq!(fs::read_dir(lab.directory().mount(0)).unwrap().count(), 0);
    assert!(file.write_all(b"too late").is_err());
    assert_eq!(fs::read(&there).unwrap(), b"never synced");
}

#[test]
fn unmounting_ends_the_process() {
    let (lab, here, _) = lab();
    assert!(shell(r#"fusermount3 -u -z "$(dirname "$1")""#, &here).status().unwrap().success());
    eventually(|| lab.process_id(Kind::Mount.node(0)).is_none());
}

// Known issue: absent-witnesses-block-reads
#[test]
#[should_panic(expected = "the other call has waited")]
fn only_a_fatal_signal_ends_a_stalled_read_and_other_calls_go_on() {
    let (lab, here, there) = lab();
    fs::write(&there, vec![7; 4 * MIB]).unwrap();
    let servers = lab.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| lab.pause(server).unwrap());

    // `dd` handles SIGUSR1, and would quietly repeat a read that failed with EINTR; `perl` does not.
    let script = r#"exec perl -e '$SIG{USR1} = sub {}; exit(sysread(STDIN, $_, 4 << 20) != 4 << 20)' <"$1""#;
    let [mut signalled, mut killed] =
        [(); 2].map(|()| shell(script, &here).stdout(Stdio::null()).spawn().unwrap());
    for reader in [&signalled, &killed] {
        // Of standard input: `perl` also reads its own libraries, before it has set the handler.
        await_call(reader, &format!("{} 0x0 ", libc::SYS_read));
        kill_process(Pid::from_child(reader), Signal::USR1).unwrap();
    }
    let other = std::thread::spawn(move || fs::create_dir(here.with_extension("directory")));
    let has_gone_on = poll(LIMIT, || Ok(other.is_finished())).unwrap();
    killed.kill().unwrap();
    assert!(!exit_of(&mut killed).success());

    servers.iter().for_each(|&server| lab.resume(server).unwrap());
    let exit = exit_of(&mut signalled);
    assert!(exit.success(), "{exit}");
    other.join().unwrap().unwrap();
    assert!(has_gone_on, "the other call has waited");
}

#[test]
fn a_process_whose_append_cannot_go_on_can_be_killed() {
    let (lab, here, there) = lab_skipping_silent_witnesses();
    let append = |path, record: &str| {
        let mut file = fs::OpenOptions::new().append(true).create(true).open(path).unwrap();
        file.write_all(record.as_bytes()).map(|()| file).unwrap()
    };
    // Taking turns makes the file shared, so that appends go by way of meta.
    let files = [&here, &there, &here, &there, &here].map(|path| append(path, "a"));
    files.iter().for_each(|file| file.sync_all().unwrap());
    let servers = lab.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| lab.pause(server).unwrap());

    let script = r#"exec perl -MFcntl -e 'sysopen(F, shift, O_WRONLY | O_APPEND | O_DSYNC); syswrite(F, "k" x 7)' "$1""#;
    let mut killed = shell(script, &here).spawn().unwrap();
    await_call(&killed, &format!("{} ", libc::SYS_write));
    killed.kill().unwrap();
    let has_died = poll(LIMIT, || Ok(killed.try_wait()?.is_some())).unwrap();

    // Before any failure, since closing the files would wait for them.
    servers.iter().for_each(|&server| lab.resume(server).unwrap());
    assert!(!exit_of(&mut killed).success() && has_died);
    append(&here, "z");
    let text = fs::read_to_string(&there).unwrap();
    assert!(matches!(&*text, "aaaaaz" | "aaaaakkkkkkkz"), "{text}");
}

/// As `mount -t catena` runs it.
#[test]
fn the_mount_helper_returns_once_the_mount_works_or_with_the_reason_why_not() {
    let (lab, here, _) = lab();
    fs::write(&here, "hello").unwrap();
    let (root, managers) = (lab.directory().root(), lab.plan().managers()[0].to_string());
    let (helper, place) = (root.join("mount.catena"), root.join("extra"));
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_catena"), &helper).unwrap();
    fs::create_dir(&place).unwrap();
    let credentials = lab.credentials(catena_wire::Role::Client);
    let mount = |source: &str, options: &str| {
        let options = format!(
            "config=/dev/null,credentials={},_netdev,x-systemd.automount,{options}",
            credentials.display()
        );
        let output = std::process::Command::new(&helper)
            .arg(source)
            .arg(&place)
            .args(["-o", &options])
            .output()
            .unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (code, complaint) = mount("127.0.0.1:1", "wait-seconds=0");
    assert!(code == Some(32) && complaint.contains("cannot reach 127.0.0.1:1"), "{complaint}");
    assert!(mount(&managers, "read-ahed-mib=1").1.contains("--read-ahead-mib"));

    assert_eq!(mount(&managers, "ro"), (Some(0), String::new()));
    let (read, written) = (fs::read(place.join("file")), fs::write(place.join("new"), ""));
    assert!(shell(r#"fusermount3 -u "$1""#, &place).status().unwrap().success());
    assert_eq!(read.unwrap(), b"hello");
    assert_eq!(written.unwrap_err().raw_os_error(), Some(libc::EROFS));
}
