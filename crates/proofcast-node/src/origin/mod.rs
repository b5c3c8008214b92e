//! A node's HTTP origin, from which caches take blocks and the live document.
//!
//! The state machine's thread only queues updates. It shares no lock with a request.

mod catalog;
mod counters;
mod response;
mod service;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use proofcast_splitter::{Publication, SplitterConfig, SplitterEvent};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

pub use self::counters::OriginCounters;
pub use self::response::{add_cors_headers, create_block_response};
use self::service::OriginService;
use crate::http_server::serve_public_http;

/// An origin on a thread of its own, which ends when this handle is dropped.
pub struct Origin {
    /// Unbounded, because each update takes microseconds and about a dozen arrive a second.
    updates: mpsc::UnboundedSender<Publication>,
    local_address: SocketAddr,
    counters: Arc<OriginCounters>,
}

impl Origin {
    pub fn spawn(address: SocketAddr, config: &SplitterConfig) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let local_address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        let service = Arc::new(OriginService::new(
            config.stream,
            config.ticket_verifier.is_some(),
        ));
        let counters = service.counters().clone();
        let (updates, receiver) = mpsc::unbounded_channel();
        std::thread::Builder::new()
            .name("origin".to_owned())
            .spawn(move || runtime.block_on(run_service(service, listener, receiver)))?;
        Ok(Self {
            updates,
            local_address,
            counters,
        })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn counters(&self) -> &Arc<OriginCounters> {
        &self.counters
    }

    pub(crate) fn handle_splitter_event(&self, event: &SplitterEvent) {
        if let SplitterEvent::Publish(publication) = event {
            // The splitter serves its teams even if the origin's thread has panicked.
            let _ = self.updates.send(publication.clone());
        }
    }
}

async fn run_service(
    service: Arc<OriginService>,
    listener: TcpListener,
    mut updates: mpsc::UnboundedReceiver<Publication>,
) {
    let handler = service.clone();
    let router = Router::new().fallback(|request: Request| async move {
        let (head, _) = request.into_parts();
        handler.handle_request(&head).await
    });
    tokio::spawn(serve_public_http(listener, router));
    while let Some(publication) = updates.recv().await {
        service.insert_publication(publication);
    }
}
