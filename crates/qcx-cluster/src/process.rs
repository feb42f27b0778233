//! One node process, which this or an earlier launcher started.

use rustix::process::{Pid, Signal};
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessMode {
    /// The node is killed when its `Cluster` is dropped and, on Linux, when this process dies.
    Attached,
    /// The node outlives this process. `Cluster::open` controls it later.
    Detached,
}

/// The standard input of the process is its locked PID file. The lock lasts exactly as long as the
/// process, so a stale file never directs a signal to a process that reuses the ID.
#[derive(Debug)]
pub(crate) struct NodeProcess {
    pub pid_path: PathBuf,
    child: Option<(Child, ProcessMode)>,
}

impl NodeProcess {
    pub fn new(pid_path: PathBuf) -> Self {
        Self { pid_path, child: None }
    }

    pub fn spawn(&mut self, mut command: Command, mode: ProcessMode) -> io::Result<()> {
        let mut pid_file = File::options().append(true).create(true).open(&self.pid_path)?;
        // `find_pid` in another process holds the lock for an instant.
        crate::node::wait_until(std::time::Duration::from_secs(1), || {
            io::Result::Ok(pid_file.try_lock().is_ok())
        })?
        .then_some(())
        .ok_or(io::ErrorKind::ResourceBusy)?;
        pid_file.set_len(0)?;
        // In its own process group, the node does not receive the terminal's signals.
        command.stdin(pid_file.try_clone()?).process_group(0);
        let child = match mode {
            ProcessMode::Attached => spawn_attached(command)?,
            ProcessMode::Detached => command.spawn()?,
        };
        let (child, _) = self.child.insert((child, mode));
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())
    }

    /// Returns the process ID, or `None` if the process is not running.
    pub fn find_pid(&mut self) -> io::Result<Option<u32>> {
        if let Some((child, _)) = &mut self.child {
            return Ok(child.try_wait()?.is_none().then(|| child.id()));
        }
        let pid_file = match File::open(&self.pid_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match pid_file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => {
                io::read_to_string(pid_file)?.trim().parse().map(Some).map_err(io::Error::other)
            }
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Returns whether the process was running.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<bool> {
        let Some(pid) = self.find_pid()?.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
            return Ok(false);
        };
        match rustix::process::kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Some((child, ProcessMode::Attached)) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// The parent-death signal fires when the spawning *thread* exits, so one thread that lasts as long
/// as the process spawns every child.
fn spawn_attached(mut command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                let result = command.spawn();
                drop(command);
                let _ = reply.send(result);
            }
        });
        sender
    });
    #[cfg(target_os = "linux")]
    set_parent_death_signal(&mut command);
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never exits");
    result.recv().expect("the spawner thread answers every request")
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the standard library has no safe hook between fork and exec")]
fn set_parent_death_signal(command: &mut Command) {
    let parent = rustix::process::getpid();
    let hook = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let is_parent_alive = rustix::process::getppid() == Some(parent);
        is_parent_alive.then_some(()).ok_or(io::ErrorKind::Interrupted.into())
    };
    // SAFETY: the hook makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(hook) };
}
