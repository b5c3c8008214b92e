use axum::body::to_bytes;
use axum::http::Request;
use axum::response::Response;
use bytes::Bytes;
use futures_util::FutureExt;
use proofcast_proto::cache::{BlockObject, CachePath};
use proofcast_proto::*;
use proofcast_splitter::Publication;

use super::service::{MAX_WAITER_COUNT, OriginService};

const STREAM: StreamId = StreamId::from_root_key(PublicKey([1; 32]));
const EPOCH: Epoch = Epoch(7);

fn create_service() -> OriginService {
    let service = OriginService::new(STREAM, false);
    publish_block(&service, BlockId::new(EPOCH, 0));
    service
}

fn publish_block(service: &OriginService, block: BlockId) {
    let key = SecretKey::from_bytes(&[1; 32]);
    let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
    let certificate =
        EpochCertificate::issue(STREAM, &key, splitter, EPOCH, EPOCH, key.public_key());
    let header = BlockHeader {
        block,
        position: 0,
        has_discontinuity: false,
        sealed_at: Time::ZERO,
        age_ms: 0,
    };
    let block = SealedBlock::seal(STREAM, &key, header, vec![0x47; CHUNK_SIZE].into(), 0);
    service.insert_publication(Publication::Block {
        certificate: certificate.into(),
        block: block.into(),
    });
    service.insert_publication(Publication::LiveDocument {
        rendition: Default::default(),
        lineage: EPOCH,
        next_block: Some(header.block.get_next()),
        serves_any_lineage: true,
        body: Bytes::from("live"),
    });
}

async fn send_request(
    service: &OriginService,
    name: &str,
    header: Option<(&str, &str)>,
) -> Response {
    let mut request = Request::get(format!("/{}/{name}", CachePath::format_prefix(STREAM)));
    if let Some((name, value)) = header {
        request = request.header(name, value);
    }
    let response = service
        .handle_request(&request.body(()).unwrap().into_parts().0)
        .await;
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_eq!(
        response.headers()["cache-control"] != "no-store",
        response.status().is_success()
    );
    response
}

async fn read_body(response: Response) -> Bytes {
    to_bytes(response.into_body(), usize::MAX).await.unwrap()
}

#[tokio::test]
async fn only_requests_for_the_next_blocks_wait() {
    let service = create_service();
    let get_status = |name| {
        send_request(&service, name, None)
            .now_or_never()
            .map(|response| response.status().as_u16())
    };
    let names = [
        "7/0.block.bin",
        "7/1-9.block.bin",
        "7/4.block",
        "7/5.block",
        "8/1.block",
        "any.live",
        "7.live",
        "8.live",
    ];
    let (found, missing) = (Some(200), Some(404));
    assert_eq!(
        names.map(get_status),
        [found, None, None, missing, missing, found, found, missing]
    );
    publish_block(&service, BlockId::new(Epoch(9), 0));
    let gone = Some(410);
    assert_eq!(
        names.map(get_status),
        [found, gone, gone, gone, missing, found, found, missing]
    );
}

#[tokio::test]
async fn waiting_is_bounded_in_count_and_time() {
    let service = create_service();
    let create_request = |_| {
        Box::pin(tokio::task::unconstrained(send_request(
            &service,
            "7/1.block",
            None,
        )))
    };
    let mut waiters = Vec::from_iter((0..MAX_WAITER_COUNT).map(create_request));
    assert!(
        waiters
            .iter_mut()
            .all(|waiter| waiter.now_or_never().is_none())
    );
    assert_eq!(create_request(0).now_or_never().unwrap().status(), 503);
    assert_eq!(
        send_request(&service, "7/0.block", None).await.status(),
        200
    );
    publish_block(&service, BlockId::new(EPOCH, 1));
    for waiter in waiters {
        assert_eq!(waiter.await.status(), 200);
    }
    assert_eq!(
        send_request(&service, "7/2.block", None).await.status(),
        503
    );
}

#[tokio::test]
async fn block_is_immutable_and_supports_ranges() {
    let service = create_service();
    let response = send_request(&service, "7/0.block", None).await;
    assert_eq!(
        response.headers()["cache-control"],
        "public, max-age=60, immutable"
    );
    let body = read_body(response).await;
    BlockObject::parse(&body).unwrap();
    let size = body.len();
    for (range, status, expected) in [
        ("bytes=2-4", 206, 2..5),
        ("bytes=9-", 206, 9..size),
        ("bytes=-3", 206, size - 3..size),
        ("bytes=9-18446744073709551615", 206, 9..size),
        ("bytes=99999-", 416, 0..0),
        ("bytes=-0", 416, 0..0),
        ("bytes=4-2", 200, 0..size),
        ("bytes=0-1,4-5", 200, 0..size),
    ] {
        let response = send_request(&service, "7/0.block", Some(("range", range))).await;
        assert_eq!(response.status(), status, "{range}");
        assert_eq!(read_body(response).await, body.slice(expected), "{range}");
    }
}
