//! Delivers the source to a splitter through each kind of input.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::process::{ChildStdin, Command, Stdio};

use anyhow::Result;

use crate::process::Process;
use crate::source::Source;

pub const FILE_NAME: &str = "source.ts";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum InputKind {
    Udp,
    Rtp,
    Http,
    /// Needs srt-live-transmit
    Srt,
    Stdin,
    File,
}

impl InputKind {
    pub fn format_url(self, address: SocketAddr) -> String {
        match self {
            Self::Udp => format!("udp://{address}"),
            Self::Rtp => format!("rtp://{address}"),
            Self::Http => format!("http://{address}/"),
            Self::Srt => format!("srt://{address}?mode=listener&allow=127.0.0.0/8"),
            Self::Stdin => "-".into(),
            Self::File => FILE_NAME.into(),
        }
    }

    /// Sends `source` in real time to the splitter that has `stdin` and the input at `address`.
    pub fn send_source(
        self,
        source: &Source,
        address: SocketAddr,
        mut stdin: ChildStdin,
    ) -> Result<()> {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        let send_datagram = |datagram: &[u8]| socket.send_to(datagram, address).map(drop);
        match self {
            Self::Udp | Self::Srt => source.send_chunks(send_datagram),
            Self::Rtp => {
                let mut sequence = 0u16;
                source.send_chunks(|chunk| {
                    sequence = sequence.wrapping_add(1);
                    // Version 2 and payload type 33, then a constant timestamp and source.
                    send_datagram(
                        &[&[0x80, 33][..], &sequence.to_be_bytes(), &[0; 8], chunk].concat(),
                    )
                })
            }
            Self::Http => {
                let mut response = accept_request(address)?;
                source.send_chunks(|chunk| response.write_all(chunk))
            }
            Self::Stdin => source.send_chunks(|chunk| stdin.write_all(chunk)),
            Self::File => Ok(()),
        }
    }
}

pub fn spawn_srt_gateway(udp_address: SocketAddr, srt_address: SocketAddr) -> Result<Process> {
    Process::spawn(
        Command::new("srt-live-transmit")
            .args([
                format!("udp://{udp_address}?rcvbuf=4000000"),
                format!("srt://{srt_address}"),
            ])
            .stdout(Stdio::null())
            .stderr(Stdio::null()),
    )
}

fn accept_request(address: SocketAddr) -> io::Result<impl Write> {
    let (mut stream, _) = TcpListener::bind(address)?.accept()?;
    let mut lines = BufReader::new(&stream).lines();
    while lines
        .next()
        .transpose()?
        .is_some_and(|line| !line.is_empty())
    {}
    stream.set_nodelay(true)?;
    stream.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")?;
    Ok(stream)
}
