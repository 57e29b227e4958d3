//! An administrator's signature on a revocation, with which any node can repeat one and none can make one.

use reshard_base::{Error, Result, decode, encode};

use crate::{
    Role, Url,
    credential::{Grant, Signature},
};

impl Url {
    /// Signs the revocation of a credential. The bytes are stored, in the catalog and by nodes.
    pub fn sign_revocation(&self, credential_id: u64) -> Vec<u8> {
        let signer = self.credential();
        encode(&(&signer.grant, signer.sign(&statement(credential_id))))
    }

    /// The id of the credential that made `warrant`, if it is an administrator's of this cluster. That one may itself
    /// have been revoked since.
    pub fn check_revocation(&self, credential_id: u64, warrant: &[u8]) -> Result<u64> {
        let is_valid = |(grant, signature): &(Grant, Signature)| {
            grant.terms.cluster == self.credential().grant.terms.cluster
                && grant.access().covers(Role::Admin)
                && grant.is_genuine()
                && grant.terms.holder.signed(&statement(credential_id), signature)
        };
        let signer =
            decode(warrant, "a warrant").ok().filter(is_valid).map(|(grant, _)| grant.terms.credential_id());
        signer.ok_or_else(|| Error::denied("no administrator of this cluster has signed it"))
    }
}

/// What is signed. No handshake, status token or voucher accepts that signature.
pub(crate) fn statement(credential_id: u64) -> Vec<u8> {
    encode(&("reshard revocation", credential_id))
}
