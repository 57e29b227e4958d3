//! A cluster is an Ed25519 key. A credential is another key, and a grant signed by the cluster's.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use reshard_base::{Error, Hash, Result, encode};
use ring::{
    rand::SystemRandom,
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};

use crate::Role;

const TOKEN_FORMAT: u8 = 1;
/// What a holder signs to make a status token. No handshake accepts that signature.
const STATUS_MESSAGE: &[u8] = b"reshard status token";

/// Bytes from the kernel's generator.
pub(crate) fn random_bytes() -> [u8; 32] {
    ring::rand::generate(&SystemRandom::new()).expect("the kernel has a random number generator").expose()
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

/// What the cluster's key signs.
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

    fn message(&self) -> Vec<u8> {
        encode(&("reshard grant", self))
    }
}

/// The public part of a credential. It is of no use without the holder's secret key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub terms: Terms,
    signature: Signature,
}

impl Grant {
    fn new(terms: Terms, cluster: &SecretKey) -> Self {
        Self { terms, signature: cluster.sign(&terms.message()) }
    }

    /// Whether the cluster that the terms name did sign them.
    pub fn is_genuine(&self) -> bool {
        self.terms.cluster.signed(&self.terms.message(), &self.signature)
    }

    /// The grant in a status token, if its holder made the token. The grant itself isn't checked.
    pub fn from_status_token(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (grant, signature): (Self, Signature) = postcard::from_bytes(&bytes).ok()?;
        grant.terms.holder.signed(STATUS_MESSAGE, &signature).then_some(grant)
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
        Self { grant: Grant::new(terms, &key), key }
    }

    pub fn issue(&self, role: Role) -> Result<Self> {
        let own = self.grant.terms;
        if own.holder != own.cluster {
            return Err(Error::denied(format!(
                "this {} credential can't issue others: only the admin URL from `reshard init` can",
                own.role
            )));
        }
        let key = SecretKey::from_seed(random_bytes());
        Ok(Self { grant: Grant::new(Terms { holder: key.public(), role, ..own }, &self.key), key })
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        self.key.sign(message)
    }

    pub fn status_token(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(encode(&(self.grant, self.sign(STATUS_MESSAGE))))
    }

    pub fn token(&self) -> String {
        let Grant { terms: Terms { cluster, role, plain, .. }, signature } = self.grant;
        let token = Token { format: TOKEN_FORMAT, role, plain, cluster, signature, seed: self.key.seed };
        BASE64_URL_SAFE_NO_PAD.encode(encode(&token))
    }

    /// The signature covers every field, so it also detects damage.
    pub fn from_token(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (Token { format, role, plain, cluster, signature, seed }, rest) =
            postcard::take_from_bytes(&bytes).ok()?;
        let key = SecretKey::from_seed(seed);
        let grant = Grant { terms: Terms { cluster, holder: key.public(), role, plain }, signature };
        (format == TOKEN_FORMAT && rest.is_empty() && grant.is_genuine()).then_some(Self { grant, key })
    }
}
