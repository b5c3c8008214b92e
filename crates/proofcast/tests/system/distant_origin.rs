//! A TCP forwarder that puts an origin at a distance.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

/// Returns an address that leads to `origin`. A handshake and each exchange take `round_trip` longer.
pub fn spawn_distant_origin(origin: SocketAddr, round_trip: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            thread::spawn(move || -> Result<()> {
                thread::sleep(round_trip);
                let server = TcpStream::connect(origin)?;
                spawn_delay_line(client.try_clone()?, server.try_clone()?, round_trip / 2)?;
                spawn_delay_line(server, client, round_trip / 2)
            });
        }
    });
    Ok(address)
}

fn spawn_delay_line(mut reader: TcpStream, mut writer: TcpStream, delay: Duration) -> Result<()> {
    writer.set_nodelay(true)?;
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 65_536];
        while let Ok(size @ 1..) = reader.read(&mut buffer)
            && (sender.send((Instant::now() + delay, buffer[..size].to_vec()))).is_ok()
        {}
    });
    thread::spawn(move || {
        for (due_at, bytes) in receiver {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            writer.write_all(&bytes)?;
        }
        writer.shutdown(Shutdown::Both)
    });
    Ok(())
}
