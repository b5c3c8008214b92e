//! Safe bindings to the receiving half of libsrt 1.5 (`srt/srt.h`).
//!
//! The library is loaded when an `srt://` input opens, so nothing else depends on its presence.

#![allow(unsafe_code, reason = "calls a C library")]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;
use std::{io, ptr};

use libloading::Library;
use socket2::SockAddr;

/// The names under which distributions install the library. Debian has one per TLS backend.
const LIBRARY_NAMES: &[&str] = cfg_select! {
    windows => &["srt.dll", "libsrt.dll"],
    target_os = "macos" => &["libsrt.1.5.dylib", "/opt/homebrew/lib/libsrt.1.5.dylib"],
    _ => &["libsrt.so.1.5", "libsrt-gnutls.so.1.5"],
};

const SRT_ERROR: c_int = -1;
const SRT_EBINDCONFLICT: c_int = 5015;
const SRT_EASYNCRCV: c_int = 6002;
const SRT_ETIMEOUT: c_int = 6003;
const SRTS_CONNECTING: c_int = 4;
const SRTS_CONNECTED: c_int = 5;
const SRTS_BROKEN: c_int = 6;
const SRT_REJX_FORBIDDEN: c_int = 1403;
const SRT_KM_S_SECURED: c_int = 2;
const LOG_EMERG: c_int = 0;

/// Values of `SRT_SOCKOPT`.
#[derive(Clone, Copy)]
pub(super) enum SocketOption {
    ReceiveBlocking = 2,
    FlowWindowPacketCount = 4,
    ReceiveBufferSize = 6,
    ReuseAddress = 15,
    BufferedPacketCount = 20,
    LatencyMs = 23,
    Passphrase = 26,
    KeySize = 27,
    ReceiveKeyState = 41,
    MinPeerVersion = 45,
    StreamId = 46,
    Ipv6Only = 54,
    PacketFilter = 60,
}

/// A socket's handle, without its ownership.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SocketId(c_int);

/// `SRT_MSGCTRL`.
#[repr(C)]
#[derive(Default)]
struct MessageControl {
    flags: c_int,
    ttl_ms: c_int,
    is_in_order: c_int,
    boundary: c_int,
    source_time_us: i64,
    sequence_number: i32,
    message_number: i32,
    group_data: *mut c_void,
    group_data_size: usize,
}

/// `srt_listen_callback_fn`.
type ListenCallback =
    unsafe extern "C" fn(*mut c_void, c_int, c_int, *const c_void, *const c_char) -> c_int;

/// Declares [`Libsrt`] with one function pointer for each listed symbol.
macro_rules! declare_functions {
    ($($name:ident($($parameter:ty),*) $(-> $result:ty)?;)*) => {
        /// The loaded library. Its functions are thread-safe and validate socket handles.
        pub(super) struct Libsrt {
            $($name: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
            _library: Library,
        }

        impl Libsrt {
            fn load_symbols(name: &str) -> Result<Self, libloading::Error> {
                // SAFETY: libsrt's initializers have no preconditions, each signature is that of
                // srt.h, and `_library` keeps the function pointers valid.
                unsafe {
                    let library = Library::new(name)?;
                    Ok(Self {
                        $($name: *library.get(stringify!($name).as_bytes())?,)*
                        _library: library,
                    })
                }
            }
        }
    };
}

declare_functions! {
    srt_startup() -> c_int;
    srt_setloglevel(c_int);
    srt_create_socket() -> c_int;
    srt_setsockflag(c_int, c_int, *const c_void, c_int) -> c_int;
    srt_getsockflag(c_int, c_int, *mut c_void, *mut c_int) -> c_int;
    srt_bind(c_int, *const c_void, c_int) -> c_int;
    srt_listen(c_int, c_int) -> c_int;
    srt_listen_callback(c_int, ListenCallback, *mut c_void) -> c_int;
    srt_setrejectreason(c_int, c_int) -> c_int;
    srt_accept(c_int, *mut c_void, *mut c_int) -> c_int;
    srt_connect(c_int, *const c_void, c_int) -> c_int;
    srt_getsockstate(c_int) -> c_int;
    srt_recvmsg2(c_int, *mut c_char, c_int, *mut MessageControl) -> c_int;
    srt_close(c_int) -> c_int;
    srt_getlasterror(*mut c_int) -> c_int;
    srt_getlasterror_str() -> *const c_char;
    srt_getrejectreason(c_int) -> c_int;
    srt_rejectreason_str(c_int) -> *const c_char;
}

impl Libsrt {
    /// Returns the process-wide instance, or `None` if the library is not installed.
    pub(super) fn load() -> Option<&'static Self> {
        static INSTANCE: LazyLock<Option<Libsrt>> = LazyLock::new(|| {
            let library = LIBRARY_NAMES
                .iter()
                .find_map(|name| Libsrt::load_symbols(name).ok())?;
            // SAFETY: neither call takes a pointer.
            unsafe {
                // libsrt logs nothing at this level. Its receiving thread would write to stderr, which can block.
                (library.srt_setloglevel)(LOG_EMERG);
                (library.srt_startup)();
            }
            Some(library)
        });
        INSTANCE.as_ref()
    }

    pub(super) fn create_socket(&'static self) -> io::Result<SrtSocket> {
        // SAFETY: the call takes no pointer.
        let handle = self.check_result(unsafe { (self.srt_create_socket)() })?;
        Ok(SrtSocket {
            library: self,
            handle,
        })
    }

    pub(super) fn is_socket_closed(&self, SocketId(handle): SocketId) -> bool {
        // SAFETY: the call takes no pointer.
        unsafe { (self.srt_getsockstate)(handle) >= SRTS_BROKEN }
    }

    /// Converts `SRT_ERROR` to this thread's last error. A timeout becomes `WouldBlock`.
    fn check_result(&self, result: c_int) -> io::Result<c_int> {
        if result != SRT_ERROR {
            return Ok(result);
        }
        // SAFETY: `errno_loc` may be null. The message is a NUL-terminated thread-local string,
        // and is copied before the next call.
        Err(unsafe {
            match (self.srt_getlasterror)(ptr::null_mut()) {
                SRT_EBINDCONFLICT => io::ErrorKind::AddrInUse.into(),
                SRT_EASYNCRCV | SRT_ETIMEOUT => io::ErrorKind::WouldBlock.into(),
                _ => io::Error::other(
                    CStr::from_ptr((self.srt_getlasterror_str)()).to_string_lossy(),
                ),
            }
        })
    }
}

/// An SRT socket in live mode, closed on drop.
pub(super) struct SrtSocket {
    library: &'static Libsrt,
    handle: c_int,
}

impl SrtSocket {
    pub(super) fn id(&self) -> SocketId {
        SocketId(self.handle)
    }

    pub(super) fn library(&self) -> &'static Libsrt {
        self.library
    }

    /// libsrt accepts an `int` for its Boolean options too.
    pub(super) fn set_integer_option(&self, option: SocketOption, value: c_int) -> io::Result<()> {
        // SAFETY: the pointer and size describe `value`.
        unsafe { self.set_option(option, ptr::from_ref(&value).cast(), size_of::<c_int>()) }
    }

    pub(super) fn set_string_option(&self, option: SocketOption, value: &str) -> io::Result<()> {
        // SAFETY: the pointer and size describe `value`, which needs no NUL terminator.
        unsafe { self.set_option(option, value.as_ptr().cast(), value.len()) }
    }

    /// Returns the receive latency, which the handshake raises to the peer's if that is larger.
    pub(super) fn query_latency(&self) -> io::Result<Duration> {
        let latency_ms = self.query_integer_option(SocketOption::LatencyMs)?;
        Ok(Duration::from_millis(latency_ms.unsigned_abs().into()))
    }

    /// Returns the count of received packets that have not been read, also after the peer has closed.
    pub(super) fn count_buffered_packets(&self) -> io::Result<c_int> {
        self.query_integer_option(SocketOption::BufferedPacketCount)
    }

    /// Returns whether the key exchange under the passphrase has succeeded.
    pub(super) fn is_secured(&self) -> io::Result<bool> {
        Ok(self.query_integer_option(SocketOption::ReceiveKeyState)? == SRT_KM_S_SECURED)
    }

    fn query_integer_option(&self, option: SocketOption) -> io::Result<c_int> {
        let Self { library, handle } = *self;
        let mut value: c_int = 0;
        let mut size = size_of::<c_int>() as c_int;
        // SAFETY: the pointer and size describe `value`.
        let result = unsafe {
            (library.srt_getsockflag)(handle, option as c_int, (&raw mut value).cast(), &mut size)
        };
        library.check_result(result).map(|_| value)
    }

    /// Makes libsrt's thread call `filter` with each caller's socket, address and stream ID, and
    /// reject the caller if it returns false. `filter` is leaked, since libsrt does not document
    /// when its last call ends.
    pub(super) fn set_caller_filter<F>(&self, filter: F) -> io::Result<()>
    where
        F: Fn(SocketId, SocketAddr, &[u8]) -> bool + Send + Sync + 'static,
    {
        unsafe extern "C" fn call_filter<F: Fn(SocketId, SocketAddr, &[u8]) -> bool>(
            context: *mut c_void,
            handle: c_int,
            _handshake_version: c_int,
            address: *const c_void,
            stream_id: *const c_char,
        ) -> c_int {
            // SAFETY: `context` is the leaked pair. libsrt passes a `sockaddr` of the size that its
            // family implies, and a NUL-terminated stream ID, which is empty if the caller has none.
            unsafe {
                let (library, filter) = &*context.cast::<(&Libsrt, F)>();
                let stream_id = CStr::from_ptr(stream_id).to_bytes();
                if read_address(address)
                    .is_some_and(|address| filter(SocketId(handle), address, stream_id))
                {
                    return 0;
                }
                (library.srt_setrejectreason)(handle, SRT_REJX_FORBIDDEN);
                SRT_ERROR
            }
        }

        let Self { library, handle } = *self;
        let context = Box::into_raw(Box::new((library, filter)));
        // SAFETY: `context` is never freed, and has the type that `call_filter` expects.
        let result =
            unsafe { (library.srt_listen_callback)(handle, call_filter::<F>, context.cast()) };
        library.check_result(result).map(drop)
    }

    pub(super) fn listen(&self, address: SocketAddr, backlog: c_int) -> io::Result<()> {
        let Self { library, handle } = *self;
        let address = SockAddr::from(address);
        // SAFETY: the pointer and size describe `address`.
        unsafe {
            library.check_result((library.srt_bind)(
                handle,
                address.as_ptr().cast(),
                address.len() as c_int,
            ))?;
            library
                .check_result((library.srt_listen)(handle, backlog))
                .map(drop)
        }
    }

    pub(super) fn accept(&self) -> io::Result<(Self, SocketAddr)> {
        let Self { library, handle } = *self;
        // SAFETY: `try_init` supplies storage for any address and its size, which libsrt updates.
        let (socket, address) = unsafe {
            SockAddr::try_init(|storage, size| {
                let handle = library.check_result((library.srt_accept)(
                    handle,
                    storage.cast(),
                    size.cast(),
                ))?;
                Ok(Self { library, handle })
            })?
        };
        Ok((
            socket,
            address.as_socket().ok_or(io::ErrorKind::InvalidData)?,
        ))
    }

    /// Starts the handshake of a non-blocking socket. [`Self::poll_connect`] reports its outcome.
    pub(super) fn start_connect(&self, address: SocketAddr) -> io::Result<()> {
        let Self { library, handle } = *self;
        let address = SockAddr::from(address);
        // SAFETY: the pointer and size describe `address`.
        let result = unsafe {
            (library.srt_connect)(handle, address.as_ptr().cast(), address.len() as c_int)
        };
        library.check_result(result).map(drop)
    }

    /// Returns whether the handshake has completed, or the reason for its rejection.
    pub(super) fn poll_connect(&self) -> io::Result<bool> {
        let Self { library, handle } = *self;
        // SAFETY: `srt_rejectreason_str` returns a static NUL-terminated string for any value.
        unsafe {
            match (library.srt_getsockstate)(handle) {
                SRTS_CONNECTING => Ok(false),
                SRTS_CONNECTED => Ok(true),
                _ => {
                    let reason =
                        (library.srt_rejectreason_str)((library.srt_getrejectreason)(handle));
                    Err(io::Error::other(CStr::from_ptr(reason).to_string_lossy()))
                }
            }
        }
    }

    /// Receives one message and returns its size and its 31-bit sequence number.
    pub(super) fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, i32)> {
        let Self { library, handle } = *self;
        let capacity = c_int::try_from(buffer.len()).map_err(io::Error::other)?;
        let mut control = MessageControl::default();
        // SAFETY: the pointer and capacity describe `buffer`, and `control` has the layout of srt.h.
        let result = unsafe {
            (library.srt_recvmsg2)(handle, buffer.as_mut_ptr().cast(), capacity, &mut control)
        };
        let size = usize::try_from(library.check_result(result)?).map_err(io::Error::other)?;
        Ok((size, control.sequence_number))
    }

    /// # Safety
    ///
    /// `value` must point to `size` readable bytes, aligned for the option's type.
    unsafe fn set_option(
        &self,
        option: SocketOption,
        value: *const c_void,
        size: usize,
    ) -> io::Result<()> {
        let Self { library, handle } = *self;
        let size = c_int::try_from(size).map_err(io::Error::other)?;
        // SAFETY: guaranteed by the caller. libsrt copies the value.
        let result = unsafe { (library.srt_setsockflag)(handle, option as c_int, value, size) };
        library.check_result(result).map(drop)
    }
}

impl Drop for SrtSocket {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer.
        unsafe { (self.library.srt_close)(self.handle) };
    }
}

/// # Safety
///
/// `address` must point to a `sockaddr_in` or a `sockaddr_in6`.
unsafe fn read_address(address: *const c_void) -> Option<SocketAddr> {
    const IPV4_SIZE: u8 = 16;
    const IPV6_SIZE: u8 = 28;
    // SAFETY: the storage fits either size, and the larger is read only if the family is IPv6.
    let copy_address = |size: u8| unsafe {
        SockAddr::try_init(|storage, storage_size| {
            ptr::copy_nonoverlapping(address.cast::<u8>(), storage.cast(), size.into());
            *storage_size = size.into();
            Ok(())
        })
    };
    match copy_address(IPV4_SIZE).ok()?.1 {
        prefix if prefix.is_ipv6() => copy_address(IPV6_SIZE).ok()?.1.as_socket(),
        address => address.as_socket(),
    }
}
