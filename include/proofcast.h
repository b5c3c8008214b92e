/* The Proofcast viewer. It joins a broadcast, verifies and relays it, and serves it to the app's player.
 *
 * Strings are UTF-8 and end with a null byte, and no function keeps a pointer that it is given.
 * Any thread may call any function, except that none may use a viewer during or after proofcast_stop. */

#ifndef PROOFCAST_H
#define PROOFCAST_H

/* Generated from crates/proofcast-c/src. Update it with `UPDATE_HEADER=1 cargo test -p proofcast-c`. */

#include <stdint.h>

// The `max_upload_kbps` that leaves the upload to the viewer's own measurement of the uplink.
#define PROOFCAST_UNLIMITED_UPLOAD 4294967295

// The outcome of a call. After a failure, `proofcast_get_last_error` has its message.
typedef enum {
  // The call has succeeded.
  PROOFCAST_RESULT_OK = 0,
  // A pointer is null, or a string is not UTF-8 or is malformed.
  PROOFCAST_RESULT_INVALID_ARGUMENT = 1,
  // The operating system has refused a socket or a thread.
  PROOFCAST_RESULT_SYSTEM_ERROR = 2,
  // The library has a bug.
  PROOFCAST_RESULT_INTERNAL_ERROR = 3,
} ProofcastResult;

// The `state` of a viewer's status.
typedef enum {
  // No splitter has admitted the viewer yet.
  PROOFCAST_STATE_CONNECTING = 0,
  // Media is being played.
  PROOFCAST_STATE_WATCHING = 1,
  // The splitter answers, but no media arrives.
  PROOFCAST_STATE_WAITING = 2,
  // No media arrives, and no splitter answers.
  PROOFCAST_STATE_RECONNECTING = 3,
  // The viewer was refused permanently or has failed. The status's `problem` says why.
  PROOFCAST_STATE_STOPPED = 4,
  // The match has ended. A player can still read the rest of the stream.
  PROOFCAST_STATE_ENDED = 5,
} ProofcastState;

// A running viewer.
typedef struct ProofcastViewer ProofcastViewer;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts a viewer on a thread of its own, and returns without waiting for the network.
//
// `link` is the broadcaster's `proofcast://` link. `ticket` is null or empty for a stream without
// tickets. `max_upload_kbps` is as for `proofcast_set_max_upload`. On failure, `*viewer` is null.
//
// # Safety
//
// `link` and `ticket` are null or strings. `viewer` is null or writable.
ProofcastResult proofcast_start(const char *link,
                                const char *ticket,
                                uint32_t max_upload_kbps,
                                ProofcastViewer **viewer);

// Gives the URL for the app's HLS player: `http://127.0.0.1:PORT/live.m3u8`. A player may open it
// at once. The string is valid until `proofcast_stop`.
//
// # Safety
//
// `viewer` is null or running. `url` is null or writable.
ProofcastResult proofcast_get_url(const ProofcastViewer *viewer, const char **url);

// Gives the viewer's state, and its whole status as the JSON object of `/api/status`. Either
// output may be null. Release `*json` with `proofcast_free_string`.
//
// # Safety
//
// `viewer` is null or running. `state` and `json` are null or writable.
ProofcastResult proofcast_get_status(const ProofcastViewer *viewer,
                                     ProofcastState *state,
                                     char **json);

// Replaces the ticket for every later join, without interrupting playback.
//
// # Safety
//
// `viewer` is null or running. `ticket` is null or a string.
ProofcastResult proofcast_renew_ticket(const ProofcastViewer *viewer, const char *ticket);

// Caps the upload in kilobits per second. With 0 the viewer stops sharing at once, and sends only
// control traffic. `PROOFCAST_UNLIMITED_UPLOAD` removes the cap. Playback continues either way.
//
// # Safety
//
// `viewer` is null or running.
ProofcastResult proofcast_set_max_upload(const ProofcastViewer *viewer, uint32_t max_upload_kbps);

// Limits a ladder to the rendition `name`, as for a small screen or to save data. Null or an empty
// string removes the limit. The status lists the names. The viewer switches at a keyframe.
//
// # Safety
//
// `viewer` is null or running. `name` is null or a string.
ProofcastResult proofcast_set_max_rendition(const ProofcastViewer *viewer, const char *name);

// Reports a move to another network, as from Wi-Fi to mobile data. The viewer then replaces its
// connections and measures its uplink at once, instead of after its timeouts.
//
// # Safety
//
// `viewer` is null or running.
ProofcastResult proofcast_report_network_change(const ProofcastViewer *viewer);

// Leaves the broadcast, closes the URL and releases `viewer`, in any state. It can block for a
// second, and ignores null.
//
// # Safety
//
// `viewer` is null or running, and no thread uses it any more.
void proofcast_stop(ProofcastViewer *viewer);

// Releases the JSON of `proofcast_get_status`. It ignores null.
//
// # Safety
//
// `text` is null, or is such a string, unchanged and not yet released.
void proofcast_free_string(char *text);

// Returns the message of the calling thread's last failed call, or an empty string. It is valid
// until that thread's next failed call.
const char *proofcast_get_last_error(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* PROOFCAST_H */
