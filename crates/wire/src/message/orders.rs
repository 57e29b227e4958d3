//! A request's orders as they travel. See `journal/many-extents.md`.

use std::{collections::BTreeMap, mem::discriminant, sync::Arc};

use reshard_base::{Error, Hash, Result, wire};
use serde::{Deserialize, Serialize};

use super::{Form, Order, ParcelName};
use crate::{Located, Location};

/// The most orders in one request.
pub const MAX_ORDERS: usize = 512;

/// The orders of one request. What several have in common is named once, so one more takes about 24 bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    holders: Vec<Arc<[Location]>>,
    /// An entry puts its own digest and index in its form's name.
    forms: Vec<Form>,
    #[serde(with = "wire::frozen")]
    entries: Vec<OrderEntry>,
}

/// What is particular to one of some [`Orders`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderEntry {
    extent: u32,
    digest: Hash,
    is_delta: bool,
    parcel: u32,
    /// Places in the request's lists.
    holders: u32,
    form: u32,
}

impl Form {
    fn name_mut(&mut self) -> Option<&mut ParcelName> {
        match self {
            Self::Uncut | Self::Deltas => None,
            Self::Packed(name, _) | Self::Patches(name, _) | Self::Fingerprints(name, _) => Some(name),
        }
    }

    /// Forms of one kind with the same key differ only in what an entry has. Stencils count as equal if they are shared.
    fn key(&self) -> Option<(Hash, Hash, usize)> {
        match self {
            Self::Uncut | Self::Deltas => Some(Default::default()),
            Self::Packed(..) => None,
            Self::Patches(name, stencils) | Self::Fingerprints(name, stencils) => Some((
                name.demand,
                name.order,
                if stencils.is_empty() { 0 } else { stencils.as_ptr().addr() },
            )),
        }
    }
}

impl FromIterator<Order> for Orders {
    fn from_iter<I: IntoIterator<Item = Order>>(orders: I) -> Self {
        let (mut all, mut known_holders, mut known_forms) =
            (Self::default(), BTreeMap::new(), BTreeMap::new());
        for Order { extent, mut form } in orders {
            let Located { index, digest, is_delta, ref sources } = *extent;
            let holders = *known_holders.entry(sources.as_ptr().addr()).or_insert_with(|| {
                all.holders.push(sources.clone());
                all.holders.len() as u32 - 1
            });
            let (parcel, key) = (form.name_mut().map_or(0, |name| name.index), form.key());
            let is_alike = |place: &u32| discriminant(&all.forms[*place as usize]) == discriminant(&form);
            let form =
                key.and_then(|key| known_forms.get(&key).copied()).filter(is_alike).unwrap_or_else(|| {
                    known_forms.extend(key.map(|key| (key, all.forms.len() as u32)));
                    all.forms.push(form);
                    all.forms.len() as u32 - 1
                });
            all.entries.push(OrderEntry { extent: index, digest, is_delta, parcel, holders, form });
        }
        all
    }
}

impl Orders {
    /// The orders, each of which is made only when it is due. It distrusts the sender.
    pub fn unpack(self) -> Result<impl ExactSizeIterator<Item = Order>> {
        let Self { holders, forms, entries } = self;
        if entries.len() > MAX_ORDERS {
            let count = entries.len();
            return Err(Error::invalid(format!("a request has at most {MAX_ORDERS} orders, not {count}")));
        }
        if entries.iter().any(|it| it.holders as usize >= holders.len() || it.form as usize >= forms.len()) {
            return Err(Error::invalid("an order names holders or a form that its request lacks"));
        }
        Ok(entries.into_iter().map(
            move |OrderEntry { extent: index, digest, is_delta, parcel, holders: at, form }| {
                let mut form = forms[form as usize].clone();
                if let Some(name) = form.name_mut() {
                    (name.digest, name.index) = (digest, parcel);
                }
                let sources = holders[at as usize].clone();
                Order { extent: Arc::new(Located { index, digest, sources, is_delta }), form }
            },
        ))
    }
}

#[cfg(test)]
mod tests {
    use reshard_plan::{Gather, Stencil};

    use super::*;

    fn order(index: u32, sources: &Arc<[Location]>, form: impl Fn(ParcelName) -> Form) -> Order {
        let digest = Hash::of(&index.to_le_bytes());
        let name = ParcelName { digest, demand: Hash::of(b"d"), order: Hash::of(b"o"), index: 2 * index };
        let extent = Located { index, digest, sources: sources.clone(), is_delta: index.is_multiple_of(2) };
        Order { extent: extent.into(), form: form(name) }
    }

    fn holders(address: &str) -> Arc<[Location]> {
        [Location { address: address.into(), ..Location::default() }].into()
    }

    #[test]
    fn orders_of_every_form_arrive_as_they_were() {
        let (holders, lists) =
            (["a", "b"].map(holders), [1, 2].map(|n| Arc::from(vec![Stencil::default(); n])));
        let form = |index: u32, name| match index % 7 {
            0 => Form::Uncut,
            1 => Form::Deltas,
            2 => Form::Packed(name, Gather::of_range(0..index)),
            3 => Form::Fingerprints(name, Arc::clone(&lists[0])),
            4 => Form::Patches(name, Arc::default()),
            _ => Form::Patches(name, Arc::clone(&lists[index as usize % 2])),
        };
        let sent =
            Vec::from_iter((0..50).map(|at| order(at, &holders[at as usize / 3 % 2], |it| form(at, it))));
        let orders: Orders = wire::decode(&wire::encode(&Orders::from_iter(sent.clone())), "it").unwrap();
        assert_eq!(format!("{:?}", Vec::from_iter(orders.unpack().unwrap())), format!("{sent:?}"));
    }

    #[test]
    fn alike_orders_take_little_more_than_their_digests_and_bad_ones_are_refused() {
        let (holders, stencils) = (holders("a"), Arc::<[_]>::from([Stencil::default()]));
        let alike = |count: usize| {
            let form = |name| Form::Patches(name, stencils.clone());
            Orders::from_iter((0..count as u32).map(|index| order(index, &holders, form)))
        };
        assert!(wire::encode(&alike(MAX_ORDERS)).len() < 24 * MAX_ORDERS);
        let refusal = |orders: Orders| orders.unpack().err().map(|error| error.message);
        assert_eq!(refusal(alike(MAX_ORDERS)), None);
        assert_eq!(refusal(alike(MAX_ORDERS + 1)).unwrap(), "a request has at most 512 orders, not 513");
        for orders in [Orders { forms: Vec::new(), ..alike(1) }, Orders { holders: Vec::new(), ..alike(1) }] {
            assert_eq!(refusal(orders).unwrap(), "an order names holders or a form that its request lacks");
        }
    }
}
