//! The viewer as a C library. `include/proofcast.h` is generated from this crate.

#![allow(unsafe_code, reason = "a C interface takes raw pointers")]

mod error;

use std::ffi::{CStr, CString, c_char};

use proofcast_node::key_file::generate_key;
use proofcast_node::viewer::{
    BackgroundViewer, StreamLink, ViewerState, create_config, parse_ticket,
};

use self::error::{Error, report_errors};
pub use self::error::{ProofcastResult, proofcast_get_last_error};

/// The `max_upload_kbps` that leaves the upload to the viewer's own measurement of the uplink.
pub const PROOFCAST_UNLIMITED_UPLOAD: u32 = 0xffff_ffff;

/// A running viewer.
pub struct ProofcastViewer {
    viewer: BackgroundViewer,
    url: CString,
}

/// The `state` of a viewer's status.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofcastState {
    /// No splitter has admitted the viewer yet.
    Connecting = 0,
    /// Media is being played.
    Watching = 1,
    /// The splitter answers, but no media arrives.
    Waiting = 2,
    /// No media arrives, and no splitter answers.
    Reconnecting = 3,
    /// The viewer was refused permanently or has failed. The status's `problem` says why.
    Stopped = 4,
    /// The match has ended. A player can still read the rest of the stream.
    Ended = 5,
}

/// Starts a viewer on a thread of its own, and returns without waiting for the network.
///
/// `link` is the broadcaster's `proofcast://` link. `ticket` is null or empty for a stream without
/// tickets. `max_upload_kbps` is as for `proofcast_set_max_upload`. On failure, `*viewer` is null.
///
/// # Safety
///
/// `link` and `ticket` are null or strings. `viewer` is null or writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_start(
    link: *const c_char,
    ticket: *const c_char,
    max_upload_kbps: u32,
    viewer: *mut *mut ProofcastViewer,
) -> ProofcastResult {
    report_errors(|| {
        // SAFETY: the caller guarantees each pointer.
        let (link, ticket) = unsafe {
            write_output(viewer, "viewer", std::ptr::null_mut())?;
            let ticket = (!ticket.is_null()).then(|| read_string(ticket, "ticket"));
            (read_string(link, "link")?, ticket.transpose()?)
        };
        let link: StreamLink =
            (link.parse()).map_err(|cause| Error::from_argument("link", cause))?;
        let mut config = create_config(&link, generate_key());
        config.max_upload_kbps = convert_upload_cap(max_upload_kbps);
        config.ticket = (ticket.filter(|text| !text.trim().is_empty()))
            .map(|text| parse_ticket(text).map_err(|cause| Error::from_argument("ticket", cause)))
            .transpose()?;
        let started = BackgroundViewer::start(config).map_err(Error::from_system)?;
        let handle = Box::new(ProofcastViewer {
            url: CString::new(started.get_url()).expect("a URL has no null byte"),
            viewer: started,
        });
        // SAFETY: as above.
        unsafe { write_output(viewer, "viewer", Box::into_raw(handle)) }
    })
}

/// Gives the URL for the app's HLS player: `http://127.0.0.1:PORT/live.m3u8`. A player may open it
/// at once. The string is valid until `proofcast_stop`.
///
/// # Safety
///
/// `viewer` is null or running. `url` is null or writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_get_url(
    viewer: *const ProofcastViewer,
    url: *mut *const c_char,
) -> ProofcastResult {
    // SAFETY: the caller guarantees each pointer.
    report_errors(|| unsafe { write_output(url, "url", read_viewer(viewer)?.url.as_ptr()) })
}

/// Gives the viewer's state, and its whole status as the JSON object of `/api/status`. Either
/// output may be null. Release `*json` with `proofcast_free_string`.
///
/// # Safety
///
/// `viewer` is null or running. `state` and `json` are null or writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_get_status(
    viewer: *const ProofcastViewer,
    state: *mut ProofcastState,
    json: *mut *mut c_char,
) -> ProofcastResult {
    // SAFETY: the caller guarantees each pointer.
    report_errors(|| unsafe {
        let status = read_viewer(viewer)?.viewer.get_status();
        if !state.is_null() {
            state.write(convert_state(status.state));
        }
        if !json.is_null() {
            let text = serde_json::to_vec(&status).expect("a status is serializable");
            json.write(
                CString::new(text)
                    .expect("JSON has no null byte")
                    .into_raw(),
            );
        }
        Ok(())
    })
}

/// Replaces the ticket for every later join, without interrupting playback.
///
/// # Safety
///
/// `viewer` is null or running. `ticket` is null or a string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_renew_ticket(
    viewer: *const ProofcastViewer,
    ticket: *const c_char,
) -> ProofcastResult {
    report_errors(|| {
        // SAFETY: the caller guarantees each pointer.
        let (handle, ticket) = unsafe { (read_viewer(viewer)?, read_string(ticket, "ticket")?) };
        (handle.viewer.renew_ticket(ticket)).map_err(|cause| Error::from_argument("ticket", cause))
    })
}

/// Caps the upload in kilobits per second. With 0 the viewer stops sharing at once, and sends only
/// control traffic. `PROOFCAST_UNLIMITED_UPLOAD` removes the cap. Playback continues either way.
///
/// # Safety
///
/// `viewer` is null or running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_set_max_upload(
    viewer: *const ProofcastViewer,
    max_upload_kbps: u32,
) -> ProofcastResult {
    report_errors(|| {
        // SAFETY: the caller guarantees the pointer.
        let controller = unsafe { read_viewer(viewer) }?.viewer.controller();
        controller.set_max_upload(convert_upload_cap(max_upload_kbps));
        Ok(())
    })
}

/// Limits a ladder to the rendition `name`, as for a small screen or to save data. Null or an empty
/// string removes the limit. The status lists the names. The viewer switches at a keyframe.
///
/// # Safety
///
/// `viewer` is null or running. `name` is null or a string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_set_max_rendition(
    viewer: *const ProofcastViewer,
    name: *const c_char,
) -> ProofcastResult {
    report_errors(|| {
        // SAFETY: the caller guarantees each pointer.
        let (handle, name) = unsafe {
            let name = (!name.is_null()).then(|| read_string(name, "name"));
            (read_viewer(viewer)?, name.transpose()?)
        };
        let name = (name.filter(|text| !text.is_empty()))
            .map(|text| {
                text.parse()
                    .map_err(|cause| Error::from_argument("name", cause))
            })
            .transpose()?;
        handle.viewer.controller().set_max_rendition(name);
        Ok(())
    })
}

/// Reports a move to another network, as from Wi-Fi to mobile data. The viewer then replaces its
/// connections and measures its uplink at once, instead of after its timeouts.
///
/// # Safety
///
/// `viewer` is null or running.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_report_network_change(
    viewer: *const ProofcastViewer,
) -> ProofcastResult {
    report_errors(|| {
        // SAFETY: the caller guarantees the pointer.
        let controller = unsafe { read_viewer(viewer) }?.viewer.controller();
        controller.report_network_change();
        Ok(())
    })
}

/// Leaves the broadcast, closes the URL and releases `viewer`, in any state. It can block for a
/// second, and ignores null.
///
/// # Safety
///
/// `viewer` is null or running, and no thread uses it any more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_stop(viewer: *mut ProofcastViewer) {
    report_errors(|| {
        // SAFETY: `proofcast_start` has created the box, and the caller gives it up.
        drop((!viewer.is_null()).then(|| unsafe { Box::from_raw(viewer) }));
        Ok(())
    });
}

/// Releases the JSON of `proofcast_get_status`. It ignores null.
///
/// # Safety
///
/// `text` is null, or is such a string, unchanged and not yet released.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn proofcast_free_string(text: *mut c_char) {
    // SAFETY: `proofcast_get_status` has created the string, and the caller gives it up.
    drop((!text.is_null()).then(|| unsafe { CString::from_raw(text) }));
}

fn convert_upload_cap(max_upload_kbps: u32) -> Option<u32> {
    (max_upload_kbps != PROOFCAST_UNLIMITED_UPLOAD).then_some(max_upload_kbps)
}

fn convert_state(state: ViewerState) -> ProofcastState {
    match state {
        ViewerState::Watching => ProofcastState::Watching,
        ViewerState::Waiting => ProofcastState::Waiting,
        ViewerState::Reconnecting => ProofcastState::Reconnecting,
        ViewerState::Stopped => ProofcastState::Stopped,
        ViewerState::Ended => ProofcastState::Ended,
        _ => ProofcastState::Connecting,
    }
}

/// `pointer` is null or points to a viewer that outlives `'a`.
unsafe fn read_viewer<'a>(pointer: *const ProofcastViewer) -> Result<&'a ProofcastViewer, Error> {
    // SAFETY: the caller guarantees the pointer.
    unsafe { pointer.as_ref() }.ok_or_else(|| Error::from_null("viewer"))
}

/// `pointer` is null or points to a string that outlives `'a`.
unsafe fn read_string<'a>(pointer: *const c_char, name: &str) -> Result<&'a str, Error> {
    if pointer.is_null() {
        return Err(Error::from_null(name));
    }
    // SAFETY: the caller guarantees the pointer.
    let text = unsafe { CStr::from_ptr(pointer) }.to_str();
    text.map_err(|cause| Error::from_argument(name, cause))
}

/// `pointer` is null or writable.
unsafe fn write_output<T>(pointer: *mut T, name: &str, value: T) -> Result<(), Error> {
    if pointer.is_null() {
        return Err(Error::from_null(name));
    }
    // SAFETY: the caller guarantees the pointer.
    unsafe { pointer.write(value) };
    Ok(())
}
