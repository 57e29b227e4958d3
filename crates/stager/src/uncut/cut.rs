//! Making a parcel of an extent that is here whole.

use std::ops::Range;

use reshard_base::{Error, Result};
use reshard_session::Environment;
use reshard_source::{Making, Parcel, Resident, Share, Workshop, check_stencils};
use reshard_wire::{PublishId, message::Form};

/// Gives the parcel with its checksum, and the bytes that it was made of. The caller must then check those, so that earlier
/// damage fails there, and later damage at the asker. Patches have their pieces whole.
pub(crate) async fn cut_whole(
    (environment, workshop, share): (&Environment, &Workshop, &Share),
    whole: &Resident,
    base: Option<PublishId>,
    form: &Form,
) -> Result<(Parcel, Range<usize>)> {
    match form {
        Form::Packed(name, gather) => Ok((workshop.pack(share, whole, *name, gather).await?, gather.span())),
        Form::Patches(name, stencils) => {
            let room =
                share.take(Making::of_pieces(base), check_stencils(stencils, whole.len() as u64)?).await;
            let (name, bytes, stencils) = (*name, whole.clone(), stencils.clone());
            let pack = move || Parcel::of_pieces(name, base, &bytes, &stencils).map(|it| it.counted_by(room));
            Ok((environment.blocking(pack).await?, 0..whole.len()))
        }
        _ => Err(Error::invalid("only packed bytes and patches are cut from a whole extent")),
    }
}
