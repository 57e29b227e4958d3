//! Opens a connection, in two round trips.
//!
//! ```text
//! client                                           server
//!   Hello, and TLS's first message if it wants TLS  ->
//!                                                   <-  Welcome, and TLS's answer
//!   TLS's last message, Proof                       ->
//!                                                   <-  Proof, or a Refusal
//! ```
//!
//! TLS is used if either side wants it. When only the server does, that takes one more round trip.
//!
//! Without it, a client of a plain cluster asks for [checksums](crate::checksums), which begin after the handshake. Release 0.7
//! neither asks nor agrees. The proofs cover both openings, so no flipped bit turns them off.
//!
//! `Hello` and `Welcome` come after [`MAGIC`] and the sender's highest and lowest version of the protocol. Both sides
//! then speak the highest that they have in common.

use std::sync::Arc;

use reshard_base::{Error, ErrorCode, Introduction, MAX_SCOPE_BYTES, Result, encode, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Access, Lane,
    connection::frame,
    credential::{Grant, Signature, random_bytes},
    endpoint::Shared,
    stream::Stream,
    trust::Refusal,
    versions::{PROTOCOL_VERSIONS, Versions},
};

#[cfg(test)]
mod tests;

/// Each side starts with this and its versions. That much must never change.
const MAGIC: [u8; 8] = *b"reshard\0";
/// The longest frame from a peer that has proved nothing.
const MAX_HANDSHAKE_FRAME_BYTES: usize = 512;
/// The same for a frame with a proof, which carries the credential's scope and a client's introduction.
const MAX_PROOF_FRAME_BYTES: usize = 2 * MAX_HANDSHAKE_FRAME_BYTES + MAX_SCOPE_BYTES;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub lane: Lane,
    wants_tls: bool,
    #[serde(with = "wire::frozen")]
    nonce: [u8; 32],
    /// Whether the connection is to carry streams, and not one call at a time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_shared: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    wants_checksums: bool,
}

#[derive(Serialize, Deserialize)]
enum Welcome {
    Proceed {
        tls: bool,
        #[serde(with = "wire::frozen")]
        nonce: [u8; 32],
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        checksums: bool,
    },
    TooManyConnections,
}

#[derive(Clone, Copy, Serialize)]
enum Signer {
    Client,
    Server,
}

/// A side's first message.
pub(crate) struct Opening<T> {
    pub message: T,
    /// All that was sent, with the versions and the fields that this release doesn't know.
    bytes: Vec<u8>,
}

/// All that a proof vouches for, so that it is worthless on any other connection, and nobody can lower the version.
#[derive(Serialize)]
struct Transcript {
    hello: Vec<u8>,
    welcome: Vec<u8>,
    tls_binding: Option<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
struct Proof {
    #[serde(with = "wire::frozen")]
    grant: Grant,
    #[serde(with = "wire::frozen")]
    signature: Signature,
    /// Only a client gives one. It isn't in `Hello`, which is never encrypted.
    #[serde(skip_serializing_if = "Option::is_none")]
    introduction: Option<Arc<Introduction>>,
}

impl Transcript {
    fn message(&self, signer: Signer) -> Vec<u8> {
        encode(&("reshard proof", signer, self))
    }

    fn prove(&self, signer: Signer, shared: &Shared) -> Proof {
        let credential = shared.url.credential();
        Proof {
            grant: credential.grant.clone(),
            signature: credential.sign(&self.message(signer)),
            introduction: shared.introduction.clone(),
        }
    }

    fn check(&self, signer: Signer, proof: &Proof, shared: &Shared) -> Result<Access, Refusal> {
        shared.trust.check(&proof.grant)?;
        let is_signed = proof.grant.terms.holder.signed(&self.message(signer), &proof.signature);
        is_signed.then(|| proof.grant.access()).ok_or(Refusal::NotGenuine)
    }
}

/// The client's side. Returns what the server proved.
pub(crate) async fn open(stream: &mut Stream, lane: Lane, shared: &Shared) -> Result<Access> {
    let hello = Hello {
        lane,
        wants_tls: wants_tls(stream, shared),
        nonce: random_bytes(),
        is_shared: stream.is_shared,
        wants_checksums: shared.url.is_plain() && !stream.socket.is_unix(),
    };
    let mut session = hello.wants_tls.then(|| shared.tls.client()).transpose()?;
    let hello = opening(&hello)?;
    let mut first = hello.clone();
    if let Some(session) = &mut session {
        session.write_tls(&mut first)?;
    }
    // A server that turns us away may close before we write, and its reason is the better error.
    let written = stream.write(&first, &[], None).await;
    let welcome = read_opening(stream).await?;
    let Welcome::Proceed { tls, checksums, .. } = welcome.message else {
        return Err(Error::unavailable("it has reached its limit of connections"));
    };
    written?;
    stream.has_checksums = checksums;
    let tls_binding = match (tls, session) {
        (true, Some(session)) => Some(stream.encrypt(session).await?),
        (true, None) if !stream.socket.is_unix() => Some(stream.encrypt(shared.tls.client()?).await?),
        (false, None) => None,
        _ => return Err(Error::denied("it doesn't agree on whether to use TLS")),
    };
    let transcript = Transcript { hello, welcome: welcome.bytes, tls_binding };
    stream.write(&frame(&transcript.prove(Signer::Client, shared))?, &[], None).await?;
    let verdict: Result<Proof, Refusal> = read_proof(stream).await?;
    let proof = verdict.map_err(|refusal| refusal.error("the URL's credential"))?;
    let access = transcript
        .check(Signer::Server, &proof, shared)
        .map_err(|refusal| refusal.of_server("its credential"))?;
    let needed = lane.server_role();
    if !access.covers(needed) {
        return Err(Error::denied(format!(
            "it has a {access}, and needs a {needed} credential to serve the {lane:?} lane"
        )));
    }
    Ok(access)
}

/// The server's first step, which takes no costly work.
pub(crate) async fn greet(stream: &mut Stream) -> Result<Opening<Hello>> {
    let hello = read_opening(stream).await;
    if hello.as_ref().is_err_and(|error| error.code == ErrorCode::NoCommonProtocol) {
        // Our versions let the client say what is wrong too.
        stream.write(&preamble(PROTOCOL_VERSIONS), &[], None).await?;
    }
    hello
}

/// The rest of the server's side. Returns what the client proved.
pub(crate) async fn admit(stream: &mut Stream, hello: Opening<Hello>, shared: &Shared) -> Result<Access> {
    // A server that made keys for clients that have tired of waiting would fall ever further behind their next tries.
    if stream.socket.has_hung_up() {
        return Err(Error::unavailable("it has hung up"));
    }
    stream.is_shared = hello.message.is_shared;
    let tls = wants_tls(stream, shared) || (hello.message.wants_tls && !stream.socket.is_unix());
    stream.has_checksums = hello.message.wants_checksums && !tls;
    let welcome = opening(&Welcome::Proceed { tls, nonce: random_bytes(), checksums: stream.has_checksums })?;
    stream.write(&welcome, &[], None).await?;
    let tls_binding = if tls { Some(stream.encrypt(shared.tls.server()?).await?) } else { None };
    let transcript = Transcript { hello: hello.bytes, welcome, tls_binding };
    let proof = read_proof(stream).await?;
    let outcome = transcript.check(Signer::Client, &proof, shared);
    stream.introduction = proof.introduction;
    let verdict = outcome.as_ref().map(|_| transcript.prove(Signer::Server, shared));
    stream.write(&frame(&verdict)?, &[], None).await?;
    outcome.map_err(|refusal| refusal.error("its credential"))
}

/// Tells a client, without waiting for it, that the server is at its limit.
pub(crate) fn turn_away(stream: &mut Stream) -> Result<()> {
    Ok(stream.offer(&opening(&Welcome::TooManyConnections)?)?)
}

fn wants_tls(stream: &Stream, shared: &Shared) -> bool {
    !stream.socket.is_unix() && shared.url.wants_tls(stream.socket.is_loopback())
}

fn preamble(versions: Versions) -> Vec<u8> {
    [&MAGIC[..], &versions.highest.to_le_bytes(), &versions.lowest.to_le_bytes()].concat()
}

fn opening(message: &impl Serialize) -> Result<Vec<u8>> {
    Ok([preamble(PROTOCOL_VERSIONS), frame(message)?].concat())
}

async fn read_array<const N: usize>(stream: &mut Stream) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn read_versions(stream: &mut Stream) -> Result<Versions> {
    if read_array(stream).await? != MAGIC {
        return Err(Error::unavailable("it doesn't speak reshard's protocol"));
    }
    let highest = u16::from_le_bytes(read_array(stream).await?);
    let lowest = u16::from_le_bytes(read_array(stream).await?);
    Ok(Versions { lowest, highest })
}

/// Also settles the stream's version of the protocol.
async fn read_opening<T: DeserializeOwned>(stream: &mut Stream) -> Result<Opening<T>> {
    let versions = read_versions(stream).await?;
    stream.protocol = PROTOCOL_VERSIONS.agree_with(versions)?;
    let body = read_frame(stream, MAX_HANDSHAKE_FRAME_BYTES).await?;
    let bytes = [&preamble(versions)[..], &(body.len() as u32).to_le_bytes(), &body].concat();
    Ok(Opening { message: decode(&body)?, bytes })
}

async fn read_proof<T: DeserializeOwned>(stream: &mut Stream) -> Result<T> {
    decode(&read_frame(stream, MAX_PROOF_FRAME_BYTES).await?)
}

async fn read_frame(stream: &mut Stream, limit: usize) -> Result<Vec<u8>> {
    let length = u32::from_le_bytes(read_array(stream).await?) as usize;
    if length > limit {
        return Err(Error::unavailable(format!(
            "it sent a handshake of {length} bytes; the limit is {limit}"
        )));
    }
    let mut body = vec![0; length];
    stream.read_exact(&mut body).await?;
    Ok(body)
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    wire::decode(body, "its handshake")
        .map_err(|error| Error::unavailable(error.message).with_code(error.code))
}
