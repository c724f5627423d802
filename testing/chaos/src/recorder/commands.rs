//! Runs `catena` commands, and logs each as a call.
//!
//! The recorder must not start them itself. A child would inherit its descriptors, and closing those would make the
//! workloads' unsynced writes durable. So shells that were started before any file was opened run the commands.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rustix::io::{self, Errno};
use serde::{Deserialize, Serialize};

use super::{Outcome, Recorder};
use crate::history::{Reply, Request};

/// No more commands than this run at once.
const SHELLS: usize = 6;
/// Reads a line of arguments that tabs separate, and answers with a line of the output and the exit status.
const SHELL_SCRIPT: &str = r#"set -f; IFS=$(printf '\t')
while read -r line; do { "$0" $line 2>&1 </dev/null; echo $?; } | tr '\n' ' '; echo; done"#;

/// The program under test, and the lab that it manages.
#[derive(Serialize, Deserialize)]
pub struct Operator {
    pub binary: PathBuf,
    pub lab: PathBuf,
}

/// The shells that are not running a command.
#[derive(Default)]
pub struct Shells(Mutex<Vec<Child>>);

impl Shells {
    pub fn start(binary: &Path) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", SHELL_SCRIPT]).arg(binary).stdin(Stdio::piped()).stdout(Stdio::piped());
        let shells = (0..SHELLS).map(|_| command.spawn().context("cannot start a shell"));
        Ok(Self(Mutex::new(shells.collect::<Result<_>>()?)))
    }

    /// Returns the command's output. That of a failed command goes to the recorder's own log.
    fn run(&self, arguments: &[&str]) -> io::Result<String> {
        let idle = || self.0.lock().expect("a panic ends the process");
        let mut shell = idle().pop().expect("there is a shell for each actor that runs commands");
        let mut answer = String::new();
        writeln!(shell.stdin.as_mut().expect("it is piped"), "{}", arguments.join("\t"))
            .and_then(|()| BufReader::new(shell.stdout.as_mut().expect("it is piped")).read_line(&mut answer))
            .expect("the shell keeps running");
        idle().push(shell);
        // A snapshot that lacks a lost host's writes has been taken all the same, and its contents are checked.
        let is_incomplete = arguments[0] == "snapshot" && answer.trim_end().ends_with(" 6");
        if let Some(output) = answer.trim_end().strip_suffix(if is_incomplete { " 6" } else { " 0" }) {
            return Ok(output.into());
        }
        eprint!("catena {}: {answer}", arguments.join(" "));
        Err(errno_of(&answer))
    }
}

/// A lost host excuses `EIO`, so the messages that make a claim about names must not become that.
fn errno_of(message: &str) -> Errno {
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| message.contains(phrase));
    if says(&["no snapshot of that name", "No such file", "no longer exists"]) {
        Errno::NOENT
    } else if says(&["already has", "exists"]) {
        Errno::EXIST
    } else {
        Errno::IO
    }
}

impl Recorder {
    /// `path` is where the snapshot appears: `DIRECTORY/.snapshots/NAME`.
    pub fn create_snapshot(&self, host: u16, path: &str) -> Outcome {
        self.change_snapshot(host, path, "create", Request::CreateSnapshot)
    }

    pub fn delete_snapshot(&self, host: u16, path: &str) -> Outcome {
        self.change_snapshot(host, path, "delete", Request::DeleteSnapshot)
    }

    /// Makes the file `to` from the file `path` of a snapshot. It fails with `ENODATA` if the command has left that file out.
    pub fn restore(&self, host: u16, path: &str, to: &str) -> Outcome {
        let arguments = ["snapshot", "restore", &self.absolute(host, path), &self.absolute(host, to)];
        let begun = self.begin(host, path, None, Request::Restore { to: to.into() });
        let is_restored = |output: String| !output.contains(" was left out, because");
        begun.perform(|| is_restored(self.shells.run(&arguments)?).then_some(()).ok_or(Errno::NODATA))
    }

    /// Runs a command on the whole cluster until its output `is_final`, and logs that as one call under `path`.
    pub fn inspect(
        &self,
        path: &str,
        command: &str,
        is_final: impl Fn(&serde_json::Value) -> bool,
    ) -> Outcome {
        let lab =
            self.script.operator.as_ref().expect("the workload needs an operator").lab.to_string_lossy();
        let mut last = String::new();
        let mut attempt = || {
            let output = self.shells.run(&[command, &lab, "--json"]);
            last = output.clone().unwrap_or_else(|_| "it failed; see recorder-audit.log".into());
            // Messages about progress come before the report.
            let report =
                output.ok().and_then(|text| serde_json::from_str(&text[text.find(['{', '['])?..]).ok());
            report.is_some_and(|report| is_final(&report))
        };
        let begun = self.begin(0, path, None, Request::Inspect { command: command.into() });
        let is_met = catena_lab::poll(std::time::Duration::from_secs(60), || Ok(attempt())).unwrap_or(false);
        begun.make(|| Ok(()), |()| if is_met { Reply::Done } else { Reply::Unmet(last) }).map(drop)
    }

    fn change_snapshot(&self, host: u16, path: &str, verb: &str, request: Request) -> Outcome {
        let (directory, name) = path.split_once("/.snapshots/").expect("the path is a snapshot's");
        let arguments = ["snapshot", verb, &self.absolute(host, directory), name];
        self.begin(host, path, None, request).perform(|| self.shells.run(&arguments).map(drop))
    }

    fn absolute(&self, host: u16, path: &str) -> String {
        self.script.roots[usize::from(host)].join(path).to_string_lossy().into()
    }
}
