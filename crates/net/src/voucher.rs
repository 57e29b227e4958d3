//! Proof of who wrote a message, for a recipient that gets it from a third party.

use reshard_base::{Result, encode, wire};
use serde::{Deserialize, Serialize};

use crate::{
    Access,
    credential::{Credential, Grant, Signature},
    trust::{Refusal, Trust},
};

/// A credential's signature on one message. Whoever carries the message can't alter it, or claim the access for
/// another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Voucher {
    #[serde(with = "wire::frozen")]
    grant: Grant,
    #[serde(with = "wire::frozen")]
    signature: Signature,
}

impl Voucher {
    pub(crate) fn new(credential: &Credential, message: &[u8]) -> Self {
        Self { grant: credential.grant.clone(), signature: credential.sign(&statement(message)) }
    }

    /// What the signer may do.
    pub(crate) fn check(&self, trust: &Trust, message: &[u8]) -> Result<Access> {
        let terms = self.grant.terms;
        let signed = match terms.holder.signed(&statement(message), &self.signature) {
            true => trust.check(&self.grant),
            false => Err(Refusal::NotGenuine),
        };
        signed.map_err(|refusal| refusal.error("the credential of the request"))?;
        Ok(self.grant.access())
    }
}

/// What is signed. No handshake and no status token accepts that signature.
pub(crate) fn statement(message: &[u8]) -> Vec<u8> {
    encode(&("reshard voucher", blake3::hash(message).as_bytes()))
}
