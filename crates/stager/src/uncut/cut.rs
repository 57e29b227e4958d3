//! Making a parcel of an extent that is here whole.

use std::ops::Range;

use reshard_base::{Error, Result};
use reshard_session::Environment;
use reshard_source::{Parcel, Resident, Workshop};
use reshard_wire::{PublishId, message::Form};

/// Gives the parcel with its checksum, and the bytes that it was made of. The caller must then check those, so that earlier
/// damage fails there, and later damage at the asker. Patches have their pieces whole.
pub(crate) async fn cut_whole(
    (environment, workshop): (&Environment, &Workshop),
    whole: &Resident,
    base: Option<PublishId>,
    form: &Form,
) -> Result<(Parcel, Range<usize>)> {
    match form {
        Form::Packed(name, gather) => Ok((workshop.pack(whole, *name, gather).await?, gather.span())),
        Form::Patches(name, stencils) => {
            let (permit, name, bytes, stencils) =
                (workshop.reading_turn().await, *name, whole.clone(), stencils.clone());
            let parcel =
                environment.blocking(move || Parcel::of_pieces(name, base, &bytes, &stencils)).await?;
            Ok((parcel.counted_by(permit), 0..whole.len()))
        }
        _ => Err(Error::invalid("only packed bytes and patches are cut from a whole extent")),
    }
}
