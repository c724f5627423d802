//! Another user can neither use a proxy nor pose as one, even where the socket's directory lets them. A call gives up only
//! on proxies that do not answer.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::Uid;

use super::message::{Channel, Reply, Request};
use super::{ProxyClient, serve_proxy};
use crate::{Error, ROOT};

/// None, with a word of warning, if this process cannot act as another user.
fn socket_path() -> Option<PathBuf> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("SKIPPED: acting as another user takes root");
        return None;
    }
    Some(format!("/tmp/catena-proxy-test-{:x}", rand::random::<u64>()).into())
}

fn as_another_user<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    let act = || {
        rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
        action()
    };
    std::thread::scope(|scope| scope.spawn(act).join().unwrap())
}

/// The proxy answers every request with `ENOENT`.
fn serve(listener: UnixListener) {
    std::thread::spawn(|| serve_proxy(listener, Err(Errno::NOENT.into()), Duration::from_secs(60)));
}

#[test]
fn a_proxy_answers_only_its_own_user() {
    let Some(path) = socket_path() else { return };
    serve(UnixListener::bind(&path).unwrap());
    fs::set_permissions(&path, Permissions::from_mode(0o777)).unwrap();
    let is_answered = || {
        let mut channel = Channel::new(UnixStream::connect(&path).unwrap());
        channel.send(&Request::Getattr(ROOT), None).is_ok() && channel.receive::<Reply>().is_ok()
    };
    let answers = [is_answered(), as_another_user(is_answered)];
    fs::remove_file(&path).unwrap();
    assert_eq!(answers, [true, false]);
}

#[test]
fn a_process_does_not_believe_another_users_proxy() {
    let Some(path) = socket_path() else { return };
    serve(as_another_user(|| UnixListener::bind(&path).unwrap()));
    let error = ProxyClient::connect(path.clone(), |_| Ok(())).err().unwrap();
    fs::remove_file(&path).unwrap();
    assert!(error.is_errno(Errno::CONNREFUSED), "{error}");
}

/// The error of a call whose first 30 proxies each take one connection, give `answer` or none, and exit.
fn after_short_lived_proxies(answer: Option<Error>) -> Error {
    let directory = PathBuf::from(format!("/tmp/catena-proxy-test-{:x}", rand::random::<u64>()));
    let started = AtomicU32::new(0);
    let start = move |listener: UnixListener| {
        if started.fetch_add(1, Relaxed) == 30 {
            serve(listener);
            return Ok(());
        }
        let (mut channel, answer) = (Channel::new(listener.accept()?.0), answer.clone());
        std::thread::spawn(move || {
            channel.receive::<Request>().unwrap();
            answer.map(|error| channel.send(&Reply::from(error), None))
        });
        Ok(())
    };
    let error = ProxyClient::connect(directory.join("socket"), start).err().unwrap();
    fs::remove_dir_all(directory).unwrap();
    error
}

#[test]
fn a_call_outlasts_any_number_of_proxies_that_say_they_are_stopping() {
    let error = after_short_lived_proxies(Some(Error::stopped()));
    assert!(error.is_errno(Errno::NOENT), "{error}");
}

#[test]
fn a_call_gives_up_on_proxies_that_die_without_a_word() {
    let error = after_short_lived_proxies(None);
    assert!(error.is_errno(Errno::CONNREFUSED), "{error}");
}
