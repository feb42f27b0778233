//! Waits for socket events with sub-millisecond deadlines. `epoll_wait` rounds its timeout up to
//! milliseconds, so deadlines use a timerfd.

use crate::Clock;
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use qcx_protocol::Timestamp;
use rustix::event::{self, PollFd, PollFlags};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

const TIMER_TOKEN: Token = Token(usize::MAX);
const WAKER_TOKEN: Token = Token(usize::MAX - 1);
const EVENT_CAPACITY: usize = 4096;

/// Whether a `wait` of the registry's poller would return at once. Any thread may call this.
pub fn has_pending_events(registry: &Registry) -> bool {
    event::poll(&mut [PollFd::new(registry, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

/// The two largest token values are reserved.
pub struct Poller {
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    clock: Clock,
    timer: OwnedFd,
    timer_deadline: Timestamp,
}

impl Poller {
    pub fn new(clock: Clock) -> io::Result<Self> {
        let poll = Poll::new()?;
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        let registry = poll.registry();
        registry.register(&mut SourceFd(&timer.as_raw_fd()), TIMER_TOKEN, Interest::READABLE)?;
        let waker = Arc::new(Waker::new(registry, WAKER_TOKEN)?);
        let events = Events::with_capacity(EVENT_CAPACITY);
        Ok(Self { poll, events, waker, clock, timer, timer_deadline: Timestamp::ZERO })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Lets another thread end the current or next `wait`.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Blocks until a socket event, a wake-up or `deadline`; it may also return earlier. A past
    /// deadline, such as `Timestamp::ZERO`, only collects the pending events.
    pub fn wait(&mut self, deadline: Option<Timestamp>) -> io::Result<()> {
        let timeout = self.set_deadline(deadline)?;
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Like `wait`, but leaves the events pending.
    pub fn wait_for_readiness(&mut self, deadline: Timestamp) -> io::Result<()> {
        if self.set_deadline(Some(deadline))?.is_none() {
            let mut descriptors = [PollFd::new(self.registry(), PollFlags::IN)];
            rustix::io::retry_on_intr(|| event::poll(&mut descriptors, None))?;
        }
        Ok(())
    }

    /// Returns a zero timeout if `deadline` has passed, and otherwise arms the timer.
    fn set_deadline(&mut self, deadline: Option<Timestamp>) -> io::Result<Option<Duration>> {
        let now = self.clock.now();
        let mut timeout = None;
        match deadline {
            Some(deadline) if deadline <= now => timeout = Some(Duration::ZERO),
            // A timer that fires early is cheaper than a system call for each postponed deadline.
            Some(deadline) if self.timer_deadline <= now || deadline < self.timer_deadline => {
                let it_value = (deadline - now).try_into().map_err(io::Error::other)?;
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
                self.timer_deadline = deadline;
            }
            _ => {}
        }
        Ok(timeout)
    }

    /// The socket events of the last `wait`.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| event.token() < WAKER_TOKEN)
    }
}
