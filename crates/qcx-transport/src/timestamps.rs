//! The kernel's receive timestamps.

use mio::net::TcpStream;
use nix::sys::socket::{self, ControlMessageOwned, MsgFlags};
use nix::sys::time::TimeSpec;
use qcx_protocol::Timestamp;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::time::Duration;

pub fn enable_timestamps(stream: &TcpStream) -> io::Result<()> {
    Ok(socket::setsockopt(stream, socket::sockopt::ReceiveTimestampns, &true)?)
}

/// Returns the byte count, and the wall time at which the last of those bytes arrived, if known.
pub fn read_with_timestamp(
    stream: &TcpStream,
    buffer: &mut [u8],
) -> io::Result<(usize, Option<Timestamp>)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
    let (descriptor, flags) = (stream.as_raw_fd(), MsgFlags::empty());
    let message = socket::recvmsg::<()>(descriptor, &mut slices, Some(&mut control), flags)?;
    let arrived_at = match message.cmsgs().into_iter().flatten().next() {
        Some(ControlMessageOwned::ScmTimestampns(time)) => {
            Some(Timestamp::ZERO + Duration::from(time))
        }
        _ => None,
    };
    Ok((message.bytes, arrived_at))
}
