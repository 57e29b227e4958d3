//! Checking, before every copy, that an array is as it was first seen.

use std::collections::HashSet;

use pyo3::{intern, prelude::*, types::PyList};

use crate::{
    error::invalid,
    marks::{Mark, Marker},
    memory::{Found, Geometry, Lender, find, find_on_device},
    plain_loans::PlainLoan,
};

/// How an array is used.
#[derive(Clone, Copy)]
pub struct Access {
    pub element_bytes: usize,
    pub writes: bool,
    pub is_on_device: bool,
}

impl Access {
    pub fn find<'py>(self, array: &Bound<'py, PyAny>) -> PyResult<Found<'py>> {
        match self.is_on_device {
            true => find_on_device(array, self.element_bytes),
            false => find(array, self.element_bytes, self.writes),
        }
    }
}

/// The array that a shard is, or is a view of.
pub enum Whereabouts {
    Kept(Py<PyAny>),
    /// It has this position among the tensors that the caller lends for each call.
    Lent(usize),
}

pub struct Watched {
    whereabouts: Whereabouts,
    access: Access,
    mark: Option<(&'static Marker, Mark)>,
    /// Its dtype and its place, which only a close look needs.
    seen: Box<(Py<PyAny>, Geometry)>,
}

impl Watched {
    /// `found` is what `access` has just found of `array`.
    pub fn new(
        array: &Bound<'_, PyAny>,
        found: Found<'_>,
        whereabouts: Whereabouts,
        access: Access,
    ) -> PyResult<Self> {
        let Found { geometry, dtype, lender, .. } = found;
        // A loan shows in the mark.
        drop(lender);
        let is_tensor = !array.is_instance_of::<numpy::PyUntypedArray>();
        let marker = if is_tensor { Marker::get(array.py())? } else { None };
        let mark = marker.and_then(|marker| Some((marker, marker.read(array)?.0)));
        Ok(Self { whereabouts, access, mark, seen: Box::new((dtype.unbind(), geometry)) })
    }

    pub fn is_on_device(&self) -> bool {
        self.access.is_on_device
    }

    /// Refuses an array that has changed, and else keeps its memory in place.
    pub fn check<'py>(&self, round: &mut Round<'_, 'py>) -> PyResult<Lender<'py>> {
        let array = match &self.whereabouts {
            Whereabouts::Kept(array) => array.bind(round.lent.py()),
            Whereabouts::Lent(position) => &round.lent.get_item(*position)?,
        };
        let Some((marker, mark)) = &self.mark else { return self.look_closely(array) };
        if let Whereabouts::Lent(position) = self.whereabouts {
            marker.prefetch_after(round.lent, position);
        }
        let Some((found, head)) = marker.read(array) else { return self.look_closely(array) };
        if !round.kept.is_empty() && round.kept.contains(&head.addr()) && found.is_but_for_its_owner(mark) {
            return Ok(Lender::Another);
        }
        // This may run Python code, so the mark is read again.
        let storage = array.call_method0(intern!(array.py(), "untyped_storage"))?;
        if marker.read(array).is_some_and(|(found, now)| now == head && found == *mark) {
            if self.access.is_on_device {
                return Ok(Lender::Storage(storage, None));
            }
            // SAFETY: the tensor had this storage before and after it was asked.
            if let Some(loan) = unsafe { PlainLoan::take(marker.fields, &storage, head) } {
                return Ok(Lender::Plain(loan));
            }
        }
        let lender = self.look_closely(array)?;
        if marker.read(array).is_some_and(|(_, now)| now == head) {
            round.kept.insert(head.addr());
        }
        Ok(lender)
    }

    fn look_closely<'py>(&self, array: &Bound<'py, PyAny>) -> PyResult<Lender<'py>> {
        let found = self.access.find(array)?;
        let ((dtype, was), is) = (&*self.seen, &found.geometry);
        let change = if !found.dtype.is(dtype) && !found.dtype.eq(dtype)? {
            format!("its dtype has changed to {}", found.dtype)
        } else if is.size != was.size {
            format!("it was resized from {:?} to {:?}", was.size, is.size)
        } else if is.address != was.address && !is.is_empty() {
            "its storage was replaced".to_owned()
        } else if is.strides != was.strides && !is.is_empty() {
            "its strides have changed".to_owned()
        } else if self.access.writes && !found.writable {
            "it was made read-only".to_owned()
        } else {
            return Ok(found.lender);
        };
        Err(invalid(match self.whereabouts {
            Whereabouts::Kept(_) => {
                format!("{change} since it was given: pass the current arrays to rebind()")
            }
            Whereabouts::Lent(_) => format!("{change} during this call: call again"),
        }))
    }
}

/// One check of all arrays.
pub struct Round<'a, 'py> {
    lent: &'a Bound<'py, PyList>,
    /// The storages that have passed a close look, and that its lender keeps. Many tensors may be views of one.
    kept: HashSet<usize>,
}

impl<'a, 'py> Round<'a, 'py> {
    pub fn new(lent: &'a Bound<'py, PyList>) -> Self {
        Self { lent, kept: HashSet::new() }
    }
}
