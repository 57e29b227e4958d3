//! The envelope of the data lane's three protocols. Tensor bytes follow their message raw.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{LocalRequest, LocalResponse, PeerRequest, PeerResponse, StoreRequest, StoreResponse};

/// A request to a node, under the name of its protocol. Answers have no envelope.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataRequest<S = StoreRequest, P = PeerRequest, L = LocalRequest> {
    /// To a store.
    Store(S),
    /// To any node.
    Peer(P),
    /// From a reader to its own node.
    Local(L),
}

/// A [`DataRequest`] that borrows what it sends.
pub type Envelope<'a> = DataRequest<&'a StoreRequest, &'a PeerRequest, &'a LocalRequest>;

/// The requests of one protocol.
pub trait Request: Into<DataRequest> + Sync {
    /// That protocol's answers.
    type Response: DeserializeOwned + Send;

    /// The request as it is sent.
    fn envelope(&self) -> Envelope<'_>;
}

macro_rules! protocol {
    ($name:ident, $request:ty, $response:ty) => {
        impl Request for $request {
            type Response = $response;

            fn envelope(&self) -> Envelope<'_> {
                DataRequest::$name(self)
            }
        }

        impl From<$request> for DataRequest {
            fn from(request: $request) -> Self {
                Self::$name(request)
            }
        }
    };
}

protocol!(Store, StoreRequest, StoreResponse);
protocol!(Peer, PeerRequest, PeerResponse);
protocol!(Local, LocalRequest, LocalResponse);
