//! Decides which SRT callers may connect, and logs each one that may not.

mod set;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver};

use subtle::ConstantTimeEq;

pub(super) use self::set::SrtListenerSet;
use super::libsrt::{SocketId, SocketOption, SrtSocket};
use super::sink::PacketSink;
use super::srt::SrtOptions;

/// The callers that can wait while another is being served.
const LISTEN_BACKLOG: i32 = 8;

/// The handshakes between two polls that are logged. Further ones are still filtered.
const MAX_HANDSHAKE_COUNT: usize = 64;

pub(super) struct SrtListener {
    socket: SrtSocket,
    has_passphrase: bool,
    handshakes: Receiver<Handshake>,
    /// The callers that passed the filter and have not been accepted yet.
    pending_callers: HashMap<SocketId, SocketAddr>,
}

struct Handshake {
    socket_id: SocketId,
    address: SocketAddr,
    rejection_reason: Option<&'static str>,
}

impl SrtListener {
    /// Listens on the non-blocking `socket`, whose options the accepted sockets inherit.
    pub(super) fn bind(
        socket: SrtSocket,
        address: SocketAddr,
        options: SrtOptions,
    ) -> io::Result<Self> {
        let has_passphrase = options.passphrase.is_some();
        let (sender, handshakes) = mpsc::sync_channel(MAX_HANDSHAKE_COUNT);
        socket.set_integer_option(SocketOption::ReuseAddress, 0)?;
        if address.is_ipv6() {
            socket.set_integer_option(SocketOption::Ipv6Only, 0)?;
        }
        socket.set_caller_filter(move |socket_id, address, stream_id| {
            let rejection_reason = find_rejection_reason(&options, address, stream_id);
            let _ = sender.try_send(Handshake {
                socket_id,
                address,
                rejection_reason,
            });
            rejection_reason.is_none()
        })?;
        socket.listen(address, LISTEN_BACKLOG)?;
        Ok(Self {
            socket,
            has_passphrase,
            handshakes,
            pending_callers: HashMap::new(),
        })
    }

    /// Returns the next connected caller, if there is one.
    pub(super) fn accept_caller(
        &mut self,
        sink: &mut PacketSink,
    ) -> Option<(SrtSocket, SocketAddr)> {
        let (socket, address) = self.socket.accept().ok()?;
        self.receive_handshakes(sink);
        self.pending_callers.remove(&socket.id());
        Some((socket, address))
    }

    /// libsrt checks the passphrase after the filter. It reports a mismatch only to the caller, and
    /// closes the listener's side of the connection.
    pub(super) fn log_rejections(&mut self, sink: &mut PacketSink) {
        self.receive_handshakes(sink);
        let reason = if self.has_passphrase {
            "the handshake failed, probably because its passphrase is wrong or missing, or its SRT version is below 1.3"
        } else {
            "the handshake failed, probably because it has a passphrase and this input has none"
        };
        let library = self.socket.library();
        for (_, address) in self
            .pending_callers
            .extract_if(|&id, _| library.is_socket_closed(id))
        {
            sink.log_rejection(address, reason);
        }
    }

    fn receive_handshakes(&mut self, sink: &mut PacketSink) {
        for handshake in self.handshakes.try_iter().take(MAX_HANDSHAKE_COUNT) {
            match handshake.rejection_reason {
                Some(reason) => sink.log_rejection(handshake.address, reason),
                None => {
                    _ = self
                        .pending_callers
                        .insert(handshake.socket_id, handshake.address)
                }
            }
        }
    }
}

/// A stream ID can be a stream key, so it is neither logged nor compared in variable time.
fn find_rejection_reason(
    options: &SrtOptions,
    address: SocketAddr,
    stream_id: &[u8],
) -> Option<&'static str> {
    if !options.allow_list.is_allowed(address.ip()) {
        return Some("its address is not in `allow`");
    }
    let expected = options.stream_id.as_ref()?;
    bool::from(expected.as_bytes().ct_ne(stream_id))
        .then_some("its stream ID differs from `streamid`")
}
