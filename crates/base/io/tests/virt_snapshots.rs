//! A virtual machine that is set back with its memory.

use parvol_io::virt::{Host, Inputs, Recorded, VirtNet, World};
use parvol_io::{Conn, Net, NetEvent};

/// A client whose state is all that it has read, and the server that it has called.
struct Call {
    world: World,
    host: Host,
    client: Recorded<Vec<u8>>,
    dialled: Conn,
    server: VirtNet,
    accepted: Conn,
}

impl Call {
    fn open() -> Self {
        let world = World::new(1);
        let (host, server_host) = (world.host([10, 0, 0, 1]), world.host([10, 0, 0, 2]));
        let (mut server, address) = (server_host.listen(7000), server_host.address(7000));
        let mut client = Recorded::new(Vec::new(), host.start(), Inputs::new(true));
        let dialled = client.call(move |_, net| net.connect(address));
        while world.wait(None) {}
        let accepted = server.poll().unwrap().conn();
        Self { world, host, client, dialled, server, accepted }
    }

    /// The client sends, and reads whatever the server echoes.
    fn echo(&mut self, bytes: &'static [u8]) {
        let conn = self.dialled;
        self.client.call(move |_, net| net.send_copy(conn, bytes));
        while self.world.wait(None) {}
        let received = self.server.inbox(self.accepted).map(|inbox| inbox.split()).unwrap_or_default();
        self.server.send_copy(self.accepted, &received);
        while self.world.wait(None) {}
        self.client.call(move |read, net| read.extend(net.inbox(conn).unwrap().split()));
    }

    /// Returns whether the connection was said to be intact.
    fn set_back_after(&mut self, meanwhile: &'static [u8]) -> bool {
        let (net, memory) = (self.client.net().suspend(), self.client.recording());
        self.echo(meanwhile);
        self.host.lose_power();
        self.client = Recorded::new(Vec::new(), self.host.start(), Inputs::new(false));
        let is_intact = self.host.has_intact_call(&net);
        self.client = memory.replay(self.host.resume(&net), |_| Vec::new());
        is_intact
    }
}

#[test]
fn a_connection_goes_on_if_nothing_has_passed_since_the_snapshot() {
    let mut call = Call::open();
    call.echo(b"before ");
    assert!(call.set_back_after(b""));
    call.echo(b"after");
    assert_eq!(*call.client, b"before after");
}

#[test]
fn any_other_connection_is_silent_until_one_end_closes_it() {
    let mut call = Call::open();
    call.echo(b"before ");
    assert!(!call.set_back_after(b"forgotten "));
    call.echo(b"after");
    assert_eq!(*call.client, b"before ");
    let closed = NetEvent::Closed(call.dialled);
    let is_closed = move |_: &mut _, net: &mut parvol_io::virt::RecordedNet| {
        std::iter::from_fn(|| net.poll()).any(|it| it == closed)
    };
    assert!(!call.client.call(is_closed));

    call.server.close(call.accepted);
    while call.world.wait(None) {}
    assert!(call.client.call(is_closed));
}
