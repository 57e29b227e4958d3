//! Tests against a real S3 server. Each starts one, so each covers several cases.

use std::{
    env,
    sync::atomic::{AtomicUsize, Ordering},
};

use bytes::Bytes;
use futures::TryStreamExt;
use reshard_base::{ErrorKind, Result};
use reshard_kit::{Fault, Request, S3Server};

use super::*;

const MIB: usize = 1 << 20;

fn open(url: &str, changes: &[(&str, &str)]) -> Result<Bucket> {
    let changes = changes.iter().map(|&(name, value)| (name.to_owned(), value.to_owned()));
    Bucket::open_with(&url.parse()?, &env::vars().chain(changes).collect())
}

fn pattern(length: usize, seed: u32) -> Bytes {
    (seed..).flat_map(u32::to_le_bytes).take(length).collect()
}

async fn upload(bucket: &Bucket, key: &str, bytes: &Bytes) -> Result<()> {
    let mut upload = bucket.upload(key, bytes.len() as u64);
    for piece in bytes.chunks(5 * MIB + 1) {
        upload.write(bytes.slice_ref(piece)).await?;
    }
    upload.finish().await
}

async fn read(bucket: &Bucket, object: &Object) -> Result<Bytes> {
    Ok(bucket.read(object, 0..object.size).try_collect::<Vec<_>>().await?.concat().into())
}

/// Gives the fault to the first request that `is_meant`.
fn once(s3: &S3Server, fault: Fault, is_meant: fn(&Request) -> bool) {
    let seen = AtomicUsize::new(0);
    s3.set_faults(move |request| match is_meant(request) && seen.fetch_add(1, Ordering::Relaxed) == 0 {
        true => fault,
        false => Fault::None,
    });
}

#[tokio::test]
async fn objects_are_written_listed_read_and_removed() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let bucket = open("s3://test/a run/é%41+", &[]).unwrap();
    open("s3://test/a run", &[]).unwrap().put("é%41+2/beside", "x").await.unwrap();
    for (key, text) in [("empty", ""), ("f/one", "first"), ("f/g/two", "second")] {
        upload(&bucket, key, &text.into()).await.unwrap();
        assert_eq!(bucket.get(key).await.unwrap(), text);
    }
    let keys = |objects: &[Object]| objects.iter().map(|object| object.key.clone()).collect::<Vec<_>>();
    assert_eq!(keys(&bucket.list("").await.unwrap()), ["empty", "f/g/two", "f/one"]);
    let (objects, folders) = bucket.children("f").await.unwrap();
    assert_eq!((keys(&objects), folders), (vec!["f/one".to_owned()], vec!["f/g".to_owned()]));
    assert_eq!(bucket.head("f/one").await.unwrap().as_ref(), objects.first());
    assert_eq!(bucket.get_start("f/one", 9).await.unwrap(), "first");
    assert_eq!(bucket.get_range("f/one", 1..4).await.unwrap(), "irs");
    assert_eq!(bucket.get_range("f/one", 1..9).await.unwrap_err().kind, ErrorKind::InvalidArgument);

    assert_eq!(read(&bucket, &objects[0]).await.unwrap(), "first");
    bucket.create("f/one", "first").await.unwrap();
    assert_eq!(bucket.create("f/one", "other").await.unwrap_err().kind, ErrorKind::Conflict);
    bucket.put("f/one", "other").await.unwrap();
    assert_eq!(read(&bucket, &objects[0]).await.unwrap_err().kind, ErrorKind::Conflict);

    bucket.delete("f/one").await.unwrap();
    bucket.delete("f/one").await.unwrap();
    assert_eq!(bucket.head("f/one").await.unwrap(), None);
    assert_eq!(bucket.get("f/one").await.unwrap_err().kind, ErrorKind::NotFound);

    let error = open("s3://absent", &[]).unwrap().list("").await.unwrap_err();
    assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains("NoSuchBucket"), "{error}");
    let error = open("s3://test", &[("AWS_SECRET_ACCESS_KEY", "hush")]).unwrap().list("").await.unwrap_err();
    assert!(error.kind == ErrorKind::Denied && error.message.contains("SignatureDoesNotMatch"), "{error}");
}

#[tokio::test]
async fn a_transfer_that_meets_a_fault_is_repeated_or_leaves_nothing() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let bucket = open("s3://test", &[]).unwrap();
    let is_put: fn(&Request) -> bool = |request| request.method == "PUT";
    let completes = |request: &Request| request.method == "POST" && request.target.contains("uploadId");
    let cases = [
        (Fault::Damage, is_put),
        (Fault::CutAfter(100), is_put),
        (Fault::Status(503), is_put),
        (Fault::LoseAnswer, is_put),
        (Fault::LoseAnswer, completes),
        (Fault::CutAfter(100), |request| request.method == "GET"),
    ];
    let mut bytes = Bytes::new();
    for (seed, (fault, is_meant)) in (0..).zip(cases) {
        bytes = pattern(17 * MIB, seed);
        once(&s3, fault, is_meant);
        bucket.create(&format!("small/{seed}"), bytes.slice(..1000)).await.unwrap();
        let listed = bucket.list("small").await.unwrap();
        assert!(read(&bucket, &listed[seed as usize]).await.unwrap() == bytes[..1000], "{fault:?}");
        once(&s3, fault, is_meant);
        upload(&bucket, "large", &bytes).await.unwrap();
        let object = bucket.head("large").await.unwrap().unwrap();
        assert!(read(&bucket, &object).await.unwrap() == bytes, "{fault:?}");
    }

    let impatient = open("s3://test", &[("AWS_MAX_ATTEMPTS", "2")]).unwrap();
    s3.set_faults(
        |request| if request.target.contains("partNumber=2") { Fault::Damage } else { Fault::None },
    );
    let error = upload(&impatient, "large", &pattern(17 * MIB, 99)).await.unwrap_err();
    assert!(error.is_transient() && error.message.contains("BadDigest"), "{error}");
    let mut dropped = bucket.upload("large", 0);
    dropped.write("never seen".into()).await.unwrap();
    dropped.flush().await.unwrap();
    wait_for_aborts().await;
    assert_eq!(s3.open_uploads(), 1);
    drop(dropped);
    wait_for_aborts().await;
    assert_eq!(s3.open_uploads(), 0);
    assert!(bucket.get("large").await.unwrap() == bytes);

    // The proxy's refusal quotes the session's token.
    s3.set_faults(|_| Fault::Status(403));
    let error = open("s3://test", &[("AWS_SESSION_TOKEN", "hush")]).unwrap().get("large").await.unwrap_err();
    assert!(error.message.contains("***") && !error.message.contains("hush"), "{error}");
}

#[tokio::test]
async fn nothing_is_absent_on_a_gateways_word() {
    let Some(s3) = S3Server::for_this_test() else { return };
    open("s3://test", &[]).unwrap().put("key", "bytes").await.unwrap();
    let bucket = open("s3://test", &[("AWS_MAX_ATTEMPTS", "1")]).unwrap();
    s3.set_faults(|_| Fault::Status(404));
    let errors =
        [bucket.get("key").await.err(), bucket.head("key").await.err(), bucket.delete("key").await.err()];
    assert_eq!(errors.map(|error| error.map(|it| it.kind)), [Some(ErrorKind::Unavailable); 3]);
    for status in [200, 404] {
        s3.set_faults(move |_| Fault::Status(status));
        assert_eq!(bucket.list("").await.unwrap_err().kind, ErrorKind::Unavailable);
    }
}

#[tokio::test]
async fn a_listing_that_is_taken_for_a_key_proves_no_absence() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let endpoint = format!("{}/test", env::var("AWS_ENDPOINT_URL").unwrap());
    let bucket = open("s3://test", &[("AWS_ENDPOINT_URL", &endpoint)]).unwrap();
    let error = bucket.list("run").await.unwrap_err();
    assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains("endpoint"), "{error}");
}

#[test]
fn wrong_variables_are_named_and_not_shown() {
    let keys = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "hush")];
    let refusal = |variables: &[(&str, &str)]| {
        let opened = Bucket::open_with(&"s3://b".parse().unwrap(), &variables.iter().copied().collect());
        opened.err().expect("it is refused").message
    };
    for wrong in [
        ("AWS_ENDPOINT_URL", "http://id:hush@127.0.0.1"),
        ("AWS_ENDPOINT_URL_S3", "localhost:9000"),
        ("AWS_MAX_ATTEMPTS", "0"),
        ("AWS_CA_BUNDLE", "/dev/null"),
    ] {
        let message = refusal(&[keys[0], keys[1], wrong]);
        assert!(message.contains(wrong.0) && !message.contains("hush"), "{message}");
    }
    assert!(refusal(&keys[1..]).contains("AccessKeyId"));
    for alone in [("AWS_PROFILE", "work"), ("AWS_EC2_METADATA_DISABLED", "true")] {
        assert!(refusal(&[alone]).contains("export-credentials"));
    }
}
