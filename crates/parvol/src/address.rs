//! Waiting for an address to listen on. At boot it can come after the service has started, as from DHCP, or while
//! IPv6 still checks it for duplicates.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::Duration;

use tracing::{info, warn};

const RETRY: Duration = Duration::from_millis(100);

/// Whether this machine lacks the address. Any other fault is left to whoever listens.
pub fn is_missing(mut address: SocketAddr) -> bool {
    address.set_port(0);
    UdpSocket::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
}

/// Waits for as long as `go_on` says, and gives whether this machine has the address.
pub fn wait_for(address: SocketAddr, mut go_on: impl FnMut() -> bool) -> bool {
    if !is_missing(address) {
        return true;
    }
    warn!(
        "waiting to listen on {address}, which is not an address of this machine; correct it if it is wrong"
    );
    while is_missing(address) {
        if !go_on() {
            return false;
        }
        thread::sleep(RETRY);
    }
    info!("this machine has {} now", address.ip());
    true
}
