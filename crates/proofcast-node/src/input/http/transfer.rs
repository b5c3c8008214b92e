//! Reads one HTTP resource on a thread of its own.

use std::io::{self, ErrorKind, Read};
use std::thread;

use url::Url;

use super::client::{Client, HttpError};
use super::recording::{Recording, ResponseStart, open_body};
use crate::input::paced::READ_SIZE;

/// A request in progress. Dropping it closes the connection.
pub(super) struct Transfer {
    client: Client,
}

pub(super) enum TransferEvent {
    /// Precedes the first byte.
    Start(ResponseStart),
    /// Empty while the response is compared with a recording, which precedes [`Self::Start`].
    Data(Vec<u8>),
    End(Result<(), HttpError>),
}

impl Transfer {
    /// Continues `recording`, if the origin still has it.
    /// `send_event` returns whether the transfer is to continue.
    pub(super) fn start(
        url: Url,
        recording: Option<Recording>,
        send_event: impl Fn(TransferEvent) -> bool + Send + 'static,
    ) -> io::Result<Self> {
        let client = Client::new(url);
        let transfer = Self {
            client: client.clone(),
        };
        thread::Builder::new()
            .name("input request".into())
            .spawn(move || {
                let result = read_resource(&client, recording.as_ref(), &send_event);
                send_event(TransferEvent::End(result))
            })?;
        Ok(transfer)
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.client.close_connections();
    }
}

fn read_resource(
    client: &Client,
    recording: Option<&Recording>,
    send_event: impl Fn(TransferEvent) -> bool,
) -> Result<(), HttpError> {
    let report_progress = || _ = send_event(TransferEvent::Data(Vec::new()));
    let mut body = open_body(client, recording, &report_progress)?;
    let mut buffer = [0; READ_SIZE];
    let mut is_open = send_event(TransferEvent::Start(body.start));
    while is_open {
        match body.reader.read(&mut buffer) {
            Ok(0) => break,
            Ok(size) => is_open = send_event(TransferEvent::Data(buffer[..size].to_vec())),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(HttpError::Read(error)),
        }
    }
    Ok(())
}
