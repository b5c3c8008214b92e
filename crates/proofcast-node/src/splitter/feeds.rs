//! The feeds of a process, one for each rendition.

use futures_util::future::select_all;
use proofcast_media::StartupHeader;
use proofcast_proto::{PerRendition, RenditionIndex, Time};
use proofcast_server::{FeedEvent, Server};
use proofcast_splitter::Command;
use tokio::sync::mpsc;

use crate::input::{Input, InputError, MediaSegment};

/// The feed of one rendition.
pub trait MediaSource {
    /// Returns the next segment, or `None` at the end of the input. It must be cancel-safe.
    fn receive_segment(
        &mut self,
    ) -> impl Future<Output = Result<Option<MediaSegment>, InputError>> + Send;

    /// Returns the feed's tables and parameter sets, if they may have changed since the last call.
    fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        None
    }

    /// Returns whether the feed is a file that this process plays from its start.
    fn is_file(&self) -> bool {
        false
    }
}

pub(super) struct Feeds<Source> {
    /// `None` once that input has ended.
    sources: PerRendition<Option<Source>>,
    /// The rendition that is read last, so that a source which never waits starves no other.
    last_rendition: RenditionIndex,
    error: Option<InputError>,
}

pub(super) type FeedResult = (RenditionIndex, Result<Option<MediaSegment>, InputError>);

impl<Source: MediaSource> Feeds<Source> {
    pub fn open(now: Time, sources: impl IntoIterator<Item = Source>, server: &mut Server) -> Self {
        let sources = PerRendition::from_iter(sources.into_iter().map(Some));
        for (rendition, source) in sources.iter() {
            if source.as_ref().is_some_and(Source::is_file) {
                server.handle_feed(now, rendition, FeedEvent::FileOpened);
            }
        }
        Self {
            sources,
            last_rendition: RenditionIndex::LOWEST,
            error: None,
        }
    }

    /// Cancel-safe. It never completes without an open input.
    pub async fn receive_result(&mut self) -> FeedResult {
        let mut sources = Vec::from_iter(
            (self.sources.iter_mut()).filter_map(|(index, source)| Some((index, source.as_mut()?))),
        );
        if sources.is_empty() {
            return std::future::pending().await;
        }
        sources.sort_by_key(|(index, _)| *index <= self.last_rendition);
        let futures = (sources.into_iter()).map(|(index, source)| {
            Box::pin(async move { (index, source.receive_segment().await) })
        });
        select_all(futures).await.0
    }

    pub fn forward_result(
        &mut self,
        now: Time,
        (rendition, result): FeedResult,
        server: &mut Server,
    ) {
        self.last_rendition = rendition;
        let has_ended = !matches!(result, Ok(Some(_)));
        match result {
            Ok(Some(MediaSegment {
                packets,
                is_start_point,
            })) => server.handle_feed(
                now,
                rendition,
                FeedEvent::Media {
                    packets,
                    is_start_point,
                },
            ),
            Ok(None) => {
                match self.sources.rendition_count() {
                    1 => tracing::info!("the input has ended"),
                    count => tracing::info!("input {} of {count} has ended", rendition.0 + 1),
                }
                server.handle_feed(now, rendition, FeedEvent::Ended);
            }
            Err(error) => {
                self.error.get_or_insert(error);
                server.handle_command(now, Command::Shutdown);
            }
        }
        let source = &mut self.sources[rendition];
        if let Some(header) = source.as_mut().and_then(Source::poll_startup_header) {
            server.handle_feed(now, rendition, FeedEvent::StartupHeader(&header));
        }
        source.take_if(|_| has_ended);
    }

    /// Returns the first failure of an input.
    pub fn into_result(self) -> Result<(), InputError> {
        self.error.map_or(Ok(()), Err)
    }
}

impl MediaSource for Input {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        self.receive().await
    }

    fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        Input::poll_startup_header(self)
    }

    fn is_file(&self) -> bool {
        Input::is_file(self)
    }
}

impl MediaSource for mpsc::Receiver<MediaSegment> {
    async fn receive_segment(&mut self) -> Result<Option<MediaSegment>, InputError> {
        Ok(self.recv().await)
    }
}
