//! Loopback ports that stay free while their node is down.

use crate::ClusterError;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

const FIRST_PORT: u16 = 10_000;
const DEFAULT_EPHEMERAL_PORTS: (u16, u16) = (32_768, 65_535);

/// A free TCP port. The UDP socket of the same number is a lock against other launchers, which
/// the kernel releases when this process ends. It never sends or reads.
#[derive(Debug)]
pub struct PortReservation {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

/// Reserves ports outside the ephemeral range, so that no outgoing connection takes one.
pub fn reserve_ports(count: usize) -> Result<Vec<PortReservation>, ClusterError> {
    let list_ports = |(first, last): (u16, u16)| -> Vec<u16> {
        (FIRST_PORT..=u16::MAX).filter(|port| !(first..=last).contains(port)).collect()
    };
    // A machine tuned for many connections may have no port outside its ephemeral range.
    let mut candidates = (read_ephemeral_range().map(list_ports))
        .filter(|ports| ports.len() >= 4 * count.max(1))
        .unwrap_or_else(|| list_ports(DEFAULT_EPHEMERAL_PORTS));
    // A random start makes it unlikely to take the ports of a cluster that is stopped.
    let start_index = rand::random_range(0..candidates.len());
    candidates.rotate_left(start_index);
    let mut reservations = Vec::new();
    while reservations.len() < count {
        match candidates.pop().map(reserve_port) {
            Some(Ok(reservation)) => reservations.push(reservation),
            Some(Err(error)) if error.kind() == io::ErrorKind::AddrInUse => {}
            Some(Err(cause)) => return Err(ClusterError::NoFreePorts { count, cause }),
            None => {
                return Err(ClusterError::NoFreePorts {
                    count,
                    cause: io::ErrorKind::AddrInUse.into(),
                });
            }
        }
    }
    Ok(reservations)
}

fn reserve_port(port: u16) -> io::Result<PortReservation> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let lock = UdpSocket::bind(address)?;
    TcpListener::bind(address)?;
    Ok(PortReservation { address, _lock: lock })
}

fn read_ephemeral_range() -> Option<(u16, u16)> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(str::parse);
    Some((bounds.next()?.ok()?, bounds.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_free_for_tcp_but_not_for_another_reservation() {
        let reservation = reserve_ports(1).unwrap().remove(0);
        let error = reserve_port(reservation.address.port()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
        TcpListener::bind(reservation.address).unwrap();
    }
}
