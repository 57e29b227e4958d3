//! A cluster is an Ed25519 key. A credential is another key, and a grant signed by the cluster's.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use reshard_base::{Error, Hash, Result, Scope, encode};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Access, Role};

const TOKEN_FORMAT: u8 = 1;
/// What a holder signs to make a status token. No handshake accepts that signature.
const STATUS_MESSAGE: &[u8] = b"reshard status token";

/// Bytes from the kernel's generator.
pub(crate) fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    let count = rustix::io::retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()));
    assert_eq!(count, Ok(bytes.len()), "the kernel gives up to 256 random bytes in one call");
    bytes
}

/// An Ed25519 signature, in halves because serde stops at arrays of 32.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Signature([[u8; 32]; 2]);

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PublicKey([u8; 32]);

impl PublicKey {
    pub fn signed(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature.0.as_flattened()).is_ok()
    }

    fn id(&self, kind: &str) -> u64 {
        u128::from_be_bytes(Hash::of(&encode(&(kind, self))).0) as u64
    }
}

struct SecretKey {
    seed: [u8; 32],
    pair: Ed25519KeyPair,
}

impl SecretKey {
    fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, pair: Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed") }
    }

    fn public(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let mut halves = [[0; 32]; 2];
        halves.as_flattened_mut().copy_from_slice(self.pair.sign(message).as_ref());
        Signature(halves)
    }
}

/// Encodes `head`, and then the scope if it is limited. So a credential for the whole cluster is signed and written as
/// it was before there were scopes, and a release from then refuses a limited one.
fn with_scope(head: &impl Serialize, scope: &Scope) -> Vec<u8> {
    if scope.is_limited() { encode(&(head, scope)) } else { encode(head) }
}

/// Reads what [`with_scope`] made, from a token's text.
fn split_scope<Head: DeserializeOwned>(text: &str) -> Option<(Head, Scope)> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let (head, rest) = postcard::take_from_bytes(&bytes).ok()?;
    if rest.is_empty() {
        return Some((head, Scope::ALL));
    }
    let (scope, rest): (Scope, _) = postcard::take_from_bytes(rest).ok()?;
    (scope.is_limited() && rest.is_empty()).then_some((head, scope))
}

/// What the cluster's key signs, together with a scope.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub cluster: PublicKey,
    pub holder: PublicKey,
    pub role: Role,
    /// Whether the cluster does without TLS. It is signed so that editing a URL can't change it.
    pub plain: bool,
}

impl Terms {
    pub fn cluster_id(&self) -> u64 {
        self.cluster.id("cluster")
    }

    pub fn credential_id(&self) -> u64 {
        self.holder.id("credential")
    }

    /// The id of the credential whose key is the cluster's.
    pub fn key_credential_id(&self) -> u64 {
        Self { holder: self.cluster, ..*self }.credential_id()
    }

    fn message(&self, scope: &Scope) -> Vec<u8> {
        with_scope(&("reshard grant", self), scope)
    }
}

/// The public part of a credential. It is of no use without the holder's secret key.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub terms: Terms,
    pub scope: Scope,
    signature: Signature,
}

impl Grant {
    fn new(terms: Terms, scope: Scope, cluster: &SecretKey) -> Self {
        Self { terms, signature: cluster.sign(&terms.message(&scope)), scope }
    }

    /// What it allows, if it is genuine.
    pub fn access(&self) -> Access {
        Access { role: self.terms.role, scope: self.scope.clone(), credential_id: self.terms.credential_id() }
    }

    /// Whether the cluster that the terms name did sign them.
    pub fn is_genuine(&self) -> bool {
        self.terms.cluster.signed(&self.terms.message(&self.scope), &self.signature)
    }

    /// The grant in a status token, if its holder made the token. The grant itself isn't checked.
    pub fn from_status_token(text: &str) -> Option<Self> {
        let ((terms, signature, by_holder), scope): ((Terms, Signature, Signature), _) = split_scope(text)?;
        terms.holder.signed(STATUS_MESSAGE, &by_holder).then_some(Self { terms, scope, signature })
    }
}

/// A credential as a URL holds it. The holder's public key follows from the seed.
#[derive(Serialize, Deserialize)]
struct Token {
    format: u8,
    role: Role,
    plain: bool,
    cluster: PublicKey,
    signature: Signature,
    seed: [u8; 32],
}

/// A grant and its holder's secret key.
pub(crate) struct Credential {
    pub grant: Grant,
    key: SecretKey,
}

impl Credential {
    /// A new cluster's first credential, whose key is the cluster's own.
    pub fn found(seed: [u8; 32], plain: bool) -> Self {
        let key = SecretKey::from_seed(seed);
        let terms = Terms { cluster: key.public(), holder: key.public(), role: Role::Admin, plain };
        Self { grant: Grant::new(terms, Scope::ALL, &key), key }
    }

    pub fn issue(&self, role: Role, scope: Scope) -> Result<Self> {
        let own = self.grant.terms;
        if own.holder != own.cluster {
            return Err(Error::denied(format!(
                "this {} credential can't issue others: only the admin URL from `reshard init` can",
                own.role
            )));
        }
        if role == Role::Node && scope.is_limited() {
            return Err(Error::invalid(
                "voters and stores keep every model, so a node credential can't be for some; a stager's can",
            ));
        }
        let key = SecretKey::from_seed(random_bytes());
        Ok(Self { grant: Grant::new(Terms { holder: key.public(), role, ..own }, scope, &self.key), key })
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        self.key.sign(message)
    }

    pub fn status_token(&self) -> String {
        let Grant { terms, scope, signature } = &self.grant;
        BASE64_URL_SAFE_NO_PAD.encode(with_scope(&(terms, signature, self.sign(STATUS_MESSAGE)), scope))
    }

    pub fn token(&self) -> String {
        let Grant { terms: Terms { cluster, role, plain, .. }, ref scope, signature } = self.grant;
        let token = Token { format: TOKEN_FORMAT, role, plain, cluster, signature, seed: self.key.seed };
        BASE64_URL_SAFE_NO_PAD.encode(with_scope(&token, scope))
    }

    /// The signature covers every field, so it also detects damage.
    pub fn from_token(text: &str) -> Option<Self> {
        let (Token { format, role, plain, cluster, signature, seed }, scope) = split_scope(text)?;
        let key = SecretKey::from_seed(seed);
        let grant = Grant { terms: Terms { cluster, holder: key.public(), role, plain }, scope, signature };
        (format == TOKEN_FORMAT && grant.is_genuine()).then_some(Self { grant, key })
    }
}
