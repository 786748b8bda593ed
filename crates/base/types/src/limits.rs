//! Every size and every queue's bound, in one place.

/// One kibibyte.
pub const KIB: u64 = 1 << 10;
/// One mebibyte.
pub const MIB: u64 = 1 << 20;
/// One gibibyte.
pub const GIB: u64 = 1 << 30;

// Geometry

/// Every offset and length is a multiple of this.
pub const SECTOR_BYTES: u64 = 512;
/// The largest read or write.
pub const MAX_REQUEST_BYTES: u64 = 32 * MIB;
/// The smallest chunk. It exceeds the largest write, so a write crosses at most one border.
pub const MIN_CHUNK_BYTES: u64 = 64 * MIB;
/// The largest chunk.
pub const MAX_CHUNK_BYTES: u64 = 64 * GIB;
/// A chunk's size unless the volume says otherwise.
pub const DEFAULT_CHUNK_BYTES: u64 = 10 * GIB;

// Sockets and disks

/// Receiving pauses when a connection's inbox holds this much, unless a longer message is expected.
pub const INBOX_BYTES: usize = 256 << 10;
/// The most that one system call sends, and that TLS encrypts for one connection in a turn.
pub const SOCKET_TURN_BYTES: usize = 256 << 10;
/// A transfer up to this long, such as a log append or some acks, goes before all longer ones.
pub const SHORT_TRANSFER_BYTES: usize = 12 << 10;
/// A loop looks for short transfers again once its longer ones have moved this much.
pub const BULK_TURN_BYTES: usize = 64 << 10;
/// The same for a loop that expects nothing urgent.
pub const LONG_BULK_TURN_BYTES: usize = 256 << 10;
/// A worker stops receiving on a connection while its loop has this much of its messages to take.
pub const OFFLOAD_WINDOW_BYTES: usize = 2 << 20;
/// The size of the blocks of memory that a process's connections receive into.
pub const RECEIVE_BLOCK_BYTES: usize = 512 << 10;
/// How much of its used blocks an event loop keeps to use again.
pub const KEPT_RECEIVE_BYTES: usize = 8 * RECEIVE_BLOCK_BYTES;
/// The same for a worker, which frees them when it ends.
pub const WORKER_KEPT_RECEIVE_BYTES: usize = 64 << 20;
/// How many of a disk's operations the kernel has at once. The rest wait their turn.
pub const DISK_DEPTH: usize = 256;
/// The size of the buffers in huge pages that a process writes from: a store's longest batch and its header.
pub const WRITE_SLOT_BYTES: usize = 528 << 10;
/// How many of those it has. Further writes use the heap.
pub const WRITE_SLOTS: usize = 15;
/// The sizes of the buffers in huge pages that a process reads into. A read of under a quarter of one uses the heap.
pub const READ_SLOT_BYTES: [usize; 2] = [256 << 10, 1 << 20];
/// How many of each it has. Only those in use lately take memory.
pub const READ_SLOTS: usize = 64;
/// Copying or checking this much takes an event loop longer than handing it to a disk's worker does.
pub const DISK_WORKER_BYTES: usize = 96 << 10;

// Unauthenticated callers

/// The most connections that a loop accepts before those that it has get their turn. It grows with the time since the last
/// turn, or a loop that is short of a processor would fail every check of the path to it.
pub fn accepts_per_turn(since_last_turn: std::time::Duration) -> usize {
    4 + (since_last_turn.as_millis() / 4).min(28) as usize
}
/// The most steps of callers' TLS handshakes for each of those. A connection needs two or three.
pub const HANDSHAKES_PER_ACCEPT: usize = 4;
/// The most callers of a node or a manager that have yet to say who they are. The oldest makes room.
pub const UNAUTHENTICATED_CALLERS: usize = 1024;
/// The same for a gateway's NBD clients that have yet to choose an export.
pub const NBD_UNAUTHENTICATED_CONNECTIONS: usize = 256;
/// The most connections to a node for one volume, or from one peer. A gateway needs up to nine, and a takeover has two.
pub const CALLER_CONNECTIONS: usize = 18;
/// The most connections to a manager with one credential. The oldest makes room.
pub const CREDENTIAL_CONNECTIONS: usize = 1024;
/// The most connections to a manager that asks for no credential.
pub const MANAGER_CONNECTIONS: usize = 16 * 1024;
/// The longest head of a request to a manager, and the longest body of any but a node's report.
pub const MAX_API_REQUEST_BYTES: usize = 32 << 10;
/// The most that is encrypted for one connection before the socket has taken the last of it.
/// Four times as much doubles the cost of each byte (journal/tls.md).
pub const SEAL_BYTES: usize = 64 << 10;
/// The longest file of keys or certificates.
pub const MAX_PEM_BYTES: u64 = MIB;

// Groups

/// The voters of a group at rest. There is one more while a replica is being replaced.
pub const REPLICAS: usize = 3;
/// How far past a hole a log may run, in entries.
pub const WINDOW_ENTRIES: u64 = 1024;
/// A replica checkpoints after applying this many entries.
pub const CHECKPOINT_ENTRIES: u64 = 64;
/// It also does after applying this much payload.
pub const CHECKPOINT_BYTES: u64 = 2 * MIB;
/// The most applied entries that a group keeps for a follower that lags.
pub const RETAIN_ENTRIES: u64 = 16 * 1024;
/// The most payload that it keeps for one.
pub const RETAIN_BYTES: u64 = 256 * MIB;
/// How many terms a term history recalls once every member has applied their entries.
pub const TERM_HISTORY_TERMS: usize = 8;
/// How many terms and no-ops it may recall for a member that has not.
pub const TERM_HISTORY_ITEMS: usize = 8192;
/// The greatest distance from a set's first hole to its last member.
pub const MAX_INDEX_SET_SPAN: u64 = 1 << 16;
/// No honest term or index comes near this, and sums of them cannot overflow.
pub const MAX_COUNTER: u64 = 1 << 60;
/// How far past its oldest unanswered command an owner may number, in one chunk.
pub const SESSION_COMMANDS: u64 = MAX_INDEX_SET_SPAN / 2;
/// How far it may number writes, so that one stalled write leaves numbers for trims.
pub const SESSION_WRITES: u64 = SESSION_COMMANDS / 4 * 3;
/// The most predecessors that one command may name.
pub const MAX_PREDECESSORS: usize = 64;

// Snapshots

/// The most snapshots of a volume.
pub const MAX_SNAPSHOTS: usize = 256;
/// How many volumes may be snapshotted or rolled back together. Their lists of snapshots fit one transaction.
pub const MAX_GROUP_VOLUMES: usize = 16;
/// The most that a chunk holds, which leaves room for some that are being deleted.
pub const MAX_CHUNK_SNAPSHOTS: usize = MAX_SNAPSHOTS + 32;
/// The longest name of one. The replicas of a volume's first chunk store all the names.
pub const MAX_SNAPSHOT_NAME_BYTES: usize = 64;
/// The most chunks that a gateway is freezing before a write has asked for it.
pub const BACKGROUND_FREEZES: usize = 8;
/// The most connections to a node from all the readers of one volume.
pub const READER_CONNECTIONS: usize = NODE_CONNECTIONS / 4;
/// The most that a node buffers for those connections together.
pub const READER_BUFFERED_BYTES: u64 = 128 * CLIENT_UNSENT_BYTES;
/// The most readers of one volume that a manager lists.
pub const SHOWN_READERS: usize = 64;
/// The standby managers whose versions the active one keeps.
pub const STANDBY_MANAGERS: usize = 64;
/// The standby hosts of one volume that a manager keeps track of.
pub const STANDBY_HOSTS: usize = 16;
/// A reader's request is taken only while its replica has fewer requests than this, which leaves the owner the rest.
pub const READER_REQUESTS: usize = REPLICA_REQUESTS / 4;
/// The same for what its node holds with it. Nothing of an owner's is refused below this.
pub const READER_HELD_BYTES: u64 = NODE_HELD_BYTES / 8 * 3;

// Nodes

/// The most disks of one server. Its certificate names them all, and must fit a TLS handshake.
pub const SERVER_DISKS: usize = 128;
/// The most connections that a node accepts.
pub const NODE_CONNECTIONS: usize = 16 * 1024;
/// The most data that a node holds for requests that wait and reads in flight, but for the last one.
pub const NODE_HELD_BYTES: u64 = 256 * MIB;
/// It holds up to half as much again for volumes that each hold less than this.
pub const TENANT_HELD_BYTES: u64 = MIB;
/// The most payload that all its groups together keep for followers that lag.
pub const NODE_RETAIN_BYTES: u64 = 2 * GIB;
/// A node's step takes on this many of its clients' reads and writes. As short entries, they fit in what a follower reads
/// from one connection in a turn.
pub const STEP_REQUESTS: usize = 48;
/// The same once it has [`NODE_COMMANDS`] in progress. Steps that have nothing else to do are short, so this holds nothing up
/// beside a slow disk or a stalled chunk.
pub const LEAST_STEP_REQUESTS: usize = 2;
/// More commands in progress would only lengthen the queues between nodes.
pub const NODE_COMMANDS: usize = 256;
/// The most groups that try again in one step for something that causes no event.
pub const STEP_RETRIES: usize = 64;
/// The most parked requests of one replica, and the most reads in progress.
pub const REPLICA_REQUESTS: usize = 4096;
/// The longest window: what one flow of reads or writes may have waiting for a disk. It is less if the disk is slow or shared.
pub const DISK_BACKLOG_BYTES: u64 = 32 * MIB;
/// The shortest, for all flows together. So much of each kind of payload may always wait.
pub const QUEUE_SHARE_BYTES: u64 = MIB;
/// A volume's budget of urgent writes on one disk. Each counts as 64 KiB at least, so that is 5,120 short ones.
pub const URGENT_BYTES_PER_SECOND: u64 = 320 * MIB;
/// The most that waits on one connection to a peer, but for the last entry.
pub const PEER_BACKLOG_BYTES: u64 = 16 * MIB;
/// The same for a spare connection.
pub const SPARE_BACKLOG_BYTES: u64 = MIB;
/// A node stops reading from a client that has left this much unread, and refuses its reads.
pub const CLIENT_UNSENT_BYTES: u64 = 64 * MIB;
/// How many streamed copies a node starts at once.
pub const NODE_COPIES: usize = 4;
/// No log slows a node's sending of copies, its receiving of them or its scrub below this.
pub const LEAST_BACKGROUND_BYTES_PER_SECOND: u64 = 64 * MIB;
/// The most that a copy, a repair or the scrub reads at a time.
pub const REPAIR_PIECE_BYTES: u64 = 256 * KIB;
/// The most payload of one copy that is unacknowledged, but for the last piece. It is less for a slow follower.
pub const COPY_WINDOW_BYTES: u64 = 2 * MIB;
/// The most pieces of one copy that are unacknowledged.
pub const COPY_WINDOW_PIECES: usize = 128;
/// The most changes of its own that a follower lists so that an interrupted copy can be resumed.
pub const RESUME_RANGES: usize = 4096;
/// The most damaged ranges that one replica has queued for repairing.
pub const REPAIR_RANGES: usize = 256;

// Space

/// A node's headroom and its reserve are each its capacity divided by this.
pub const HEADROOM_DIVISOR: u64 = 32;
/// The most headroom: space that writes leave free for elections, trims and repair.
pub const HEADROOM_BYTES: u64 = 256 * MIB;
/// What a node keeps so that a full replica can store a write that was in flight when another replica failed. It is
/// the longest write, and as much as a replica applies between two checkpoints, which a restart makes undecided again.
pub const STANDBY_BYTES: u64 = space_for_entry(MAX_REQUEST_BYTES + CHECKPOINT_BYTES).next_multiple_of(MIB);
/// A store that is not this many times as large keeps none.
pub const STANDBY_DIVISOR: u64 = 16;
/// The largest reserve: space that writes leave free until the operator releases it.
const RESERVE_BYTES: u64 = 16 * GIB;

/// The reserve of a node of this capacity.
pub fn reserve_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / HEADROOM_DIVISOR).min(RESERVE_BYTES)
}

/// How much of a checkpoint a store allows for each replica from the start. Its saved state may take nearly all of that.
/// A full store checkpoints sooner, so that half as much again fits: [`RESERVED_ENTRIES`] entries without a payload need that.
pub const REPLICA_METADATA_BYTES: u64 = 16 * KIB;
/// How many entries a replica may hold although its node has no spare room.
pub const RESERVED_ENTRIES: u64 = 64;
/// The most replicas on a node. One event loop must hold an election for each, and answer pings meanwhile.
pub const NODE_REPLICAS: usize = 2048;
/// The capacity that each replica needs. The journal keeps eight times [`REPLICA_METADATA_BYTES`] free for
/// it, so those reserves together take at most a quarter of a store.
pub const CAPACITY_PER_REPLICA_BYTES: u64 = 32 * REPLICA_METADATA_BYTES;

/// The most replicas that a node of this capacity is given.
pub fn max_replicas(capacity_bytes: u64, bytes_per_replica: u64) -> usize {
    NODE_REPLICAS.min((capacity_bytes / bytes_per_replica) as usize)
}

/// The most credit that a node gives a peer before the peer has asked for any.
pub const STANDING_CREDIT_BYTES: u64 = GIB;
/// The longest extent of a store.
pub const EXTENT_BYTES: u64 = 16 * KIB;

/// At least the space that a store needs for an entry with this payload: whole 4 KiB blocks, and metadata.
pub const fn space_for_entry(payload_bytes: u64) -> u64 {
    payload_bytes.next_multiple_of(4 * KIB) + payload_bytes / 32 + KIB
}

/// At least the lasting space that a store needs for a trim. A short one can split an extent in two
/// and free nothing.
pub const fn space_for_trim(range: crate::Range) -> u64 {
    if range.len < EXTENT_BYTES { space_for_entry(0) } else { 0 }
}

// Frames

/// The longest header of a frame.
pub const MAX_HEADER_BYTES: u64 = 256 * KIB;
/// The longest payload of a frame.
pub const MAX_PAYLOAD_BYTES: u64 = MAX_REQUEST_BYTES;
/// The longest first frame, which is all that an unauthenticated caller can make a node hold.
pub const MAX_HELLO_BYTES: u64 = 256;
/// The payload that a path check has echoed. It is more than any one packet holds.
pub const ECHO_BYTES: usize = 32 << 10;
/// The most ranges in one answer about extents. They fit a header whatever their values.
pub const MAX_EXTENTS: usize = 8192;

// Gateways

/// The most requests in progress. Once twice as many go on after they have timed out, each chunk is sent few at a time.
pub const GATEWAY_REQUESTS: usize = 4096;
/// The most writes among them, so that stalled writes leave room for reads and trims.
pub const GATEWAY_WRITES: usize = 3072;
/// The most data that those writes hold, but for the last one.
pub const GATEWAY_DATA_BYTES: u64 = 256 * MIB;
/// The lowest limit on a volume's bytes a second. A lower one is a forgotten unit, and would freeze the volume.
pub const MIN_BANDWIDTH_LIMIT: u64 = 64 * KIB;
/// The longest transfer that is urgent unless something else is known about it.
pub const SMALL_WRITE_BYTES: u64 = 8 * KIB;
/// The longest write that can be urgent.
pub const URGENT_WRITE_BYTES: u64 = 256 * KIB;
/// The longest transfer on a gateway's connection for pages.
pub const PAGE_CHANNEL_BYTES: u64 = 128 * KIB;
/// The most NBD connections to one attachment.
pub const NBD_CONNECTIONS: usize = 64;
/// The most replaced writers that an attachment remembers.
pub const NBD_FENCED_CLIENTS: usize = 4096;
/// The most requests in progress for one of them, so that it leaves room for the others.
pub const NBD_REQUESTS: usize = 1024;
/// The most reply data that one of them may be owed or have left unread, but for the last reply.
pub const NBD_REPLY_BYTES: u64 = 64 * MIB;
/// The longest option in an NBD handshake.
pub const NBD_OPTION_BYTES: u64 = 16 * KIB;
/// The most commands that a mount records for its next gateway: each chunk's last, and the unanswered ones.
pub const RECORDED_COMMANDS: usize = 1 << 18;
/// The most requests in progress through FUSE.
pub const FUSE_REQUESTS: usize = 512;
/// The longest read or write among them. Each request has a buffer of this size.
pub const FUSE_REQUEST_BYTES: usize = 256 << 10;
/// How many chunks a verification compares at once.
pub const VERIFY_CHUNKS: usize = 4;

// Stores

/// The least capacity of a store.
pub const MIN_STORE_BYTES: u64 = 4 * MIB;
/// The greatest capacity of a store. Its 4 KiB blocks are numbered in 32 bits.
pub const MAX_STORE_BYTES: u64 = 15 * 1024 * GIB;
/// What a store's file has beyond its capacity: the two ends, which hold no clients' data.
pub const STORE_MARGIN_BYTES: u64 = 7 * MIB;
/// The size of a new store unless its node says otherwise.
pub const INITIAL_STORE_BYTES: u64 = 64 * MIB;
/// The memory for a store's index unless its node says otherwise.
pub const INDEX_MEMORY_BYTES: u64 = 2 * GIB;
/// The most changes that the journal keeps for the leaves of the index, and a restart has to replay.
pub const MOST_INDEX_CHANGES: u64 = 1 << 21;
/// The most that waits for a store's journal. A store that is short of room allows less.
pub const JOURNAL_BACKLOG_BYTES: u64 = 16 * MIB;
/// The longest header of an entry.
pub const MAX_ENTRY_HEADER_BYTES: usize = 2 << 10;
/// The longest saved state of a chunk or a node.
pub const MAX_STATE_BYTES: usize = 256 << 10;
/// How much of the held entries' payload is checked when a store opens.
pub const OPEN_VERIFY_BYTES: u64 = 512 * MIB;
/// The most space that is set aside for coming batches.
pub const RESERVED_SPACE_BYTES: u64 = 32 * MIB;
/// The most 1 MiB segments that recovery has to search for batches.
pub const RESERVED_SPACE_SEGMENTS: usize = 160;
/// The most batches in flight.
pub const BATCHES_IN_FLIGHT: usize = 20;
/// A longer read than this yields to a log on the same disk.
pub const LONG_READ_BYTES: u64 = 128 * KIB;
/// It is then given to the disk in parts of this length.
pub const READ_SLICE_BYTES: u64 = 64 * KIB;
/// The most disk reads in flight for one read of a chunk.
pub const READ_PARTS_IN_FLIGHT: usize = 32;

// Managers

/// The most chunks in one volume, so that making or growing it is one metadata transaction.
pub const MAX_VOLUME_CHUNKS: u64 = 8192;
/// The longest name of a volume, a host or a rack.
pub const MAX_NAME_BYTES: usize = 128;
/// How many of a node's earlier trust ids the metadata keeps, to recognise an old copy of its disk.
pub const EARLIER_TRUST_IDS: usize = 32;
/// How many of its trust ids a node names when it calls a peer, for the same purpose.
pub const HELLO_TRUST_IDS: usize = 8;
/// How many trust ids of other copies of its disk it names too. With its own, they push all but the last two out of a
/// peer's history.
pub const DISPLACED_TRUST_IDS: usize = PEER_TRUST_IDS - HELLO_TRUST_IDS - 2;
/// How many trust ids of one peer a node keeps. A disk that is restored from an old image may name only
/// forgotten ones, and those must not displace the latest.
pub const PEER_TRUST_IDS: usize = 2 * HELLO_TRUST_IDS;
/// How many it keeps of all its peers together, which bounds the state that it stores.
pub const NODE_TRUST_IDS: usize = 4096;
/// The longest error message from another process that is shown in full.
pub const MAX_MESSAGE_BYTES: usize = 2048;
/// The copy of a manager's record that a node stores.
pub const MAX_RECORD_BYTES: usize = 48 << 10;
/// The most members that an assignment names, leaving ones included. A record has no room for more.
pub const MAX_ASSIGNED_MEMBERS: usize = 1024;
/// The most that one volume's watermarks spend on what was answered beyond a stalled command. That is enough for 32 chunks
/// whose sessions are full, and keeps the largest volume's record under 700 KiB.
pub const WATERMARK_BITMAP_BYTES: usize = 128 << 10;
/// By how many epochs an owner may be ahead of the metadata, and be believed. Any client can invent an epoch, so this is
/// the most that a volume can lose that way under one manager.
pub const UNRECORDED_EPOCHS: u64 = 1 << 14;
/// The most records that one decision changes: etcd's default limit on a transaction, less one for the head.
pub const TRANSACTION_OPS: usize = 127;
/// The most keys and values in one metadata transaction: etcd's default, less room for framing.
pub const TRANSACTION_BYTES: usize = 1400 * KIB as usize;
/// The most nodes in a cell. A chunk lives in one cell, so this bounds a node's peers.
pub const CELL_NODES: usize = 32;
/// The most replicas that a manager keeps reports of, for one node. A node holds more than [`NODE_REPLICAS`]
/// while some wait to be destroyed, or belong to volumes that the metadata lacks.
pub const REPORTED_REPLICAS: usize = 8 * NODE_REPLICAS;
/// The most members in each list of a leader's report. A group has four voters and three learners at most.
pub const REPORTED_MEMBERS: usize = 16;
/// The largest body that a manager or one of its clients reads.
pub const MAX_CONTROL_BYTES: usize = 64 * MIB as usize;
/// The most that a manager holds at once of one credential's long reports, while they arrive or wait for an answer.
pub const CREDENTIAL_REPORT_BYTES: usize = 2 * MAX_CONTROL_BYTES;

// Measurements

/// The buckets of a histogram. They reach from 4 µs to a minute.
pub const HISTOGRAM_BUCKETS: usize = 92;
/// How many seconds of the cluster's rates a manager keeps for plots.
pub const HISTORY_SECONDS: usize = 300;
/// How many recent events it keeps.
pub const RECENT_EVENTS: usize = 100;
/// How many events of each kind the audit log keeps in the metadata.
pub const AUDIT_EVENTS_PER_KIND: u64 = 4096;
/// The most credentials that can be revoked and not yet expired. Every node stores their ids.
pub const MAX_REVOCATIONS: usize = 1024;
/// The longest name of a credential.
pub const MAX_CREDENTIAL_NAME_BYTES: usize = 64;
/// How many health checks a gateway may have unanswered.
pub const HEALTH_CHECKS: usize = 4;
/// How many chunks an owner may ask the manager about in one query.
pub const OWNER_QUERY_CHUNKS: usize = 1024;
