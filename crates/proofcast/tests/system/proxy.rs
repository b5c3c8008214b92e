//! A TCP proxy that can discard traffic without closing connections, as a partition does.

use std::net::SocketAddr;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub struct Proxy {
    pub address: SocketAddr,
    is_partitioned: watch::Sender<bool>,
    _runtime: Runtime,
}

impl Proxy {
    pub fn start(target: SocketAddr) -> Result<Self> {
        let runtime = Runtime::new()?;
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let address = listener.local_addr()?;
        let (is_partitioned, receiver) = watch::channel(false);
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target, receiver.clone()));
            }
        });
        Ok(Self {
            address,
            is_partitioned,
            _runtime: runtime,
        })
    }

    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.is_partitioned.send_replace(is_partitioned);
    }
}

/// A connection that has seen a partition stays open and silent, so only a redial recovers.
async fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    mut is_partitioned: watch::Receiver<bool>,
) -> Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    tokio::select! {
        biased;
        _ = is_partitioned.wait_for(|value| *value) => {}
        _ = tokio::io::copy_bidirectional(&mut client, &mut server) => return Ok(()),
    }
    std::future::pending().await
}
