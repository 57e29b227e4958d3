use reshard_base::checksum;

use super::*;

fn random(seed: u64) -> impl Iterator<Item = u64> {
    (seed << 32..).map(|at| {
        let mixed = at.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    })
}

/// About normally distributed. Only integers and exact operations make them, so they are the same everywhere.
fn weights(form: Form, len: usize) -> Vec<u8> {
    let element = |bits: u64| {
        let sum: i64 = (0..4).map(|part| i64::from((bits >> (16 * part)) as i16)).sum();
        let float = (sum as f32 / (1 << 21) as f32).to_bits();
        let narrow = |exponent_bits: u32, mantissa_bits: u32, bias: u32| {
            let magnitude = (float << 1 >> (24 - mantissa_bits)).saturating_sub(bias << mantissa_bits);
            float >> 31 << (exponent_bits + mantissa_bits) | magnitude
        };
        let (element, width) = match form {
            Form::Bf16 => (float >> 16, 2),
            Form::Fp8 => (narrow(4, 3, 108), 1),
            Form::F32 => (float, 4),
            Form::F16 => (narrow(5, 10, 112), 2),
        };
        element.to_le_bytes().into_iter().take(width)
    };
    random(1).flat_map(element).take(len).collect()
}

fn noise(len: usize) -> Vec<u8> {
    random(2).flat_map(u64::to_le_bytes).take(len).collect()
}

/// The code of these bytes, which every level must write and read alike.
fn code(plain: &[u8]) -> Vec<u8> {
    let codes = Vec::from_iter(Level::all().map(|level| {
        let (mut coded, mut decoded) = (vec![0; max_coded_len(plain.len())], vec![0; plain.len()]);
        let len = encode_with(level, plain, &mut coded);
        assert_eq!(decode_with(level, &coded, &mut decoded), Some(len));
        assert!(decoded == plain, "{} bytes with {level:?}", plain.len());
        coded[..len].to_vec()
    }));
    assert!(codes.iter().all(|coded| *coded == codes[0]));
    codes[0].clone()
}

#[test]
fn each_kind_of_float_keeps_its_stored_bytes() {
    let found = FORMS.map(|form| {
        let plain = weights(form, 3 * BLOCK_BYTES + 5001);
        let coded = code(&plain);
        assert!(is_worth_coding(&plain) && coded[0] == form as u8, "{form:?}");
        (1000 * coded.len() / plain.len(), checksum(&coded))
    });
    assert_eq!(
        found,
        [
            (667, 3306829393381293153),
            (828, 14679721008453468049),
            (834, 9384161553147249201),
            (854, 15132503805290599773)
        ]
    );
}

#[test]
fn any_length_comes_back_whatever_values_the_sample_has_missed() {
    for form in FORMS {
        for len in [0, 1, 1023, 1024, 1025, 4099, BLOCK_BYTES - 1, BLOCK_BYTES + 1] {
            for one_in in [1, 3, 40, 1000] {
                let mut plain = weights(form, len);
                plain.iter_mut().zip(noise(len)).step_by(one_in).for_each(|(byte, other)| *byte = other);
                code(&plain);
            }
        }
    }
    [0, 0x7f, 0xff].into_iter().for_each(|byte| _ = code(&[byte; 5000]));
}

#[test]
fn a_block_that_would_not_shrink_stays_plain_even_if_its_sample_would() {
    let mut plain = noise(BLOCK_BYTES);
    assert!(!is_worth_coding(&plain) && code(&plain)[HEAD_BYTES..] == plain);
    (0..16).for_each(|run| plain[run * (4096 + 208)..][..32].fill(0));
    assert!(is_worth_coding(&plain) && code(&plain)[HEAD_BYTES..] == plain);
}

#[test]
fn damage_gives_the_same_outcome_at_every_level_and_no_panic() {
    for form in FORMS {
        let coded = code(&weights(form, 2100));
        for (at, bits) in (0..coded.len()).zip(random(3)) {
            let mut damaged = coded.clone();
            damaged[at] ^= bits as u8 | 1;
            let outcomes = Vec::from_iter(Level::all().map(|level| {
                let mut plain = vec![0; 2100];
                assert_eq!(decode_with(level, &coded[..at], &mut plain), None);
                decode_with(level, &damaged, &mut plain).map(|_| plain)
            }));
            assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "byte {at} of {form:?}");
        }
    }
}

/// Bytes that the floats' code shortens little or not at all.
fn other_bytes(len: usize) -> [(&'static str, Vec<u8>); 6] {
    let zeroed = |is_zero: fn(usize, u64) -> bool| {
        let mut bytes = weights(Form::Bf16, len);
        let elements = bytes.as_chunks_mut::<2>().0.iter_mut().zip(random(4)).enumerate();
        elements.filter(|(at, (_, bits))| is_zero(*at, *bits)).for_each(|(_, (it, _))| *it = [0; 2]);
        bytes
    };
    [
        ("zeros", vec![0; len]),
        ("a quarter of the rows zero", zeroed(|at, _| at / 1024 % 4 == 0)),
        ("half pruned", zeroed(|_, bits| bits % 2 == 0)),
        ("nine tenths pruned", zeroed(|_, bits| bits % 10 > 0)),
        ("small integers", random(5).flat_map(|bits| (bits % 50_000).to_le_bytes()).take(len).collect()),
        ("bf16 at an odd offset", weights(Form::Bf16, len + 1)[1..].to_vec()),
    ]
}

fn tight_code(plain: &[u8]) -> Vec<u8> {
    let (mut coded, mut decoded) = (vec![0; max_coded_len(plain.len())], vec![0; plain.len()]);
    let len = encode_tightly(plain, &mut coded);
    assert!(decode(&coded, &mut decoded) == Some(len) && decoded == plain, "{} bytes", plain.len());
    coded[..len].to_vec()
}

#[test]
fn the_tight_code_shortens_other_bytes_and_leaves_weights_and_noise_to_the_quick_one() {
    const LEN: usize = 2 * BLOCK_BYTES + 5003;
    for ((name, plain), most_percent) in other_bytes(LEN).into_iter().zip([1, 56, 50, 22, 33, 70]) {
        let percent = 100 * tight_code(&plain).len() / LEN;
        assert!(is_worth_coding_tightly(&plain) && percent <= most_percent, "{name}: {percent}%");
        (0..100).for_each(|len| _ = tight_code(&plain[..len]));
    }
    // The f32 of these tests has short mantissas, which planes do shorten.
    let dense = [Form::Bf16, Form::Fp8, Form::F16].map(|form| weights(form, LEN));
    for plain in dense.into_iter().chain([noise(LEN)]) {
        assert!(tight_code(&plain) == code(&plain));
    }
    assert!(!is_worth_coding_tightly(&noise(LEN)));
}

#[test]
fn planes_that_are_damaged_give_no_panic_and_those_of_another_length_are_refused() {
    let (coded, mut plain) = (tight_code(&other_bytes(2100)[3].1), vec![0; 2100]);
    assert_eq!(coded[0], PLANES);
    for (at, bits) in (0..coded.len()).zip(random(3)) {
        let mut damaged = coded.clone();
        damaged[at] ^= bits as u8 | 1;
        _ = decode(&damaged, &mut plain);
    }
    for len in [2099, 2101] {
        assert_eq!(planes::decode(&coded[HEAD_BYTES..], &mut vec![0; len]), None);
    }
}
