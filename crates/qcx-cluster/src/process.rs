//! One node process, which this or an earlier launcher started.

use crate::node::wait_until;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use std::ffi::CString;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessMode {
    /// The node is killed when its `Cluster` is dropped and, on Linux, when this process dies.
    Attached,
    /// The node outlives this process. `Cluster::open` controls it later.
    Detached,
}

/// The process holds a lock on its PID file. The lock lasts exactly as long as the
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
        lock_pid_file_in_child(&mut command, &self.pid_path)?;
        // In its own process group, the node does not receive the terminal's signals.
        command.stdin(Stdio::null()).process_group(0);
        let child = match mode {
            ProcessMode::Attached => spawn_attached(command)?,
            ProcessMode::Detached => command.spawn()?,
        };
        self.child = Some((child, mode));
        Ok(())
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
            Ok(()) => pid_file.unlock().map(|()| None),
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

    /// After SIGSTOP, a child's threads run on until the one that received it is scheduled.
    pub fn wait_until_stopped(&self) -> io::Result<()> {
        if let Some((child, _)) = &self.child {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let wait = || rustix::process::waitid(WaitId::Pid(Pid::from_child(child)), options);
            rustix::io::retry_on_intr(wait)?;
        }
        Ok(())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if let Some((child, ProcessMode::Attached)) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// The child opens the file itself. A descriptor of the parent would also be inherited, with its
/// lock, by any child that another thread is spawning.
#[expect(unsafe_code, reason = "the standard library has no safe hook between fork and exec")]
fn lock_pid_file_in_child(command: &mut Command, pid_path: &Path) -> io::Result<()> {
    let path = CString::new(pid_path.as_os_str().as_encoded_bytes())?;
    let hook = move || {
        let flags = OFlags::WRONLY | OFlags::CREATE;
        let mut file = File::from(rustix::fs::open(&*path, flags, Mode::RUSR | Mode::WUSR)?);
        // `find_pid` holds the lock for an instant.
        if !wait_until(Duration::from_secs(10), || io::Result::Ok(file.try_lock().is_ok()))? {
            return Err(rustix::io::Errno::BUSY.into());
        }
        file.set_len(0)?;
        write!(file, "{}", std::process::id())?;
        std::mem::forget(file);
        Ok(())
    };
    // SAFETY: the hook only makes system calls and formats an integer on the stack.
    unsafe { command.pre_exec(hook) };
    Ok(())
}

/// The parent-death signal fires when the spawning *thread* exits, so one thread that lasts as long
/// as the process spawns every child.
fn spawn_attached(mut command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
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
