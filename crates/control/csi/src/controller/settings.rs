//! What a claim and its StorageClass ask for.

use std::collections::HashMap;

use anyhow::Result;
use bpfman_csi::v1::CapacityRange;

use crate::cluster::KEY;
use crate::grpc::Code;

pub const MIB: u64 = 1 << 20;
/// With room for a prefix within a snapshot's 64.
const MAX_NAME_BYTES: usize = 50;

/// A StorageClass's parameters, as options of `parvol`.
#[derive(Debug, Default, PartialEq)]
pub struct Settings {
    /// For `volume set`.
    pub limits: Vec<String>,
    /// For `volume create`.
    pub chunk_size: Option<String>,
    /// If the volume is to be encrypted.
    pub key: Option<String>,
}

impl Settings {
    pub fn new(parameters: &HashMap<String, String>, secrets: &HashMap<String, String>) -> Result<Self> {
        let (mut settings, refuse) = (Self::default(), |why: String| Code::InvalidArgument.because(why));
        for (name, value) in parameters {
            match (name.as_str(), value.as_str()) {
                ("iops" | "bandwidth", _) => settings.limits.push(format!("--{name}={value}")),
                ("chunkSize", _) => settings.chunk_size = Some(format!("--chunk-size={value}")),
                ("encrypted", "false") => {}
                ("encrypted", "true") => {
                    let advice = format!("give the StorageClass a provisioner-secret with the entry `{KEY}`");
                    settings.key = Some(
                        secrets.get(KEY).ok_or_else(|| refuse(format!("there is no key; {advice}")))?.clone(),
                    );
                }
                _ => {
                    let known = "iops, bandwidth, chunkSize, and encrypted, which is true or false";
                    return Err(refuse(format!(
                        "the StorageClass has `{name}: {value}`; its parameters are {known}"
                    )));
                }
            }
        }
        Ok(settings)
    }
}

/// The smallest size in whole MiB that is in the range, or `least` if that is more.
pub fn size(range: &CapacityRange, least: u64) -> Result<u64> {
    let (Ok(required), Ok(limit)) = (u64::try_from(range.required_bytes), u64::try_from(range.limit_bytes))
    else {
        return Err(Code::InvalidArgument.because("a size cannot be negative"));
    };
    let size = required.next_multiple_of(MIB).max(least);
    if (1..size).contains(&limit) {
        return Err(
            Code::OutOfRange.because(format!("the volume needs {size} bytes; raise the claim's limit"))
        );
    }
    Ok(size)
}

/// CSI's names have up to 128 bytes of any kind. Those that Kubernetes makes are kept.
pub fn name(given: &str) -> String {
    let is_fit =
        given.len() <= MAX_NAME_BYTES && !given.contains('.') && parvol_api::check_name(given).is_ok();
    if is_fit { given.into() } else { format!("csi-{}", &blake3::hash(given.as_bytes()).to_hex()[..32]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_rounded_up_within_its_range() {
        let size = |required_bytes, limit_bytes, least| {
            size(&CapacityRange { required_bytes, limit_bytes }, least).map_err(|it| Code::of(&it))
        };
        assert_eq!(size(1_000_000_000, 0, MIB), Ok(954 * MIB));
        assert_eq!(size(1, 0, 64 * MIB), Ok(64 * MIB));
        assert_eq!(size(i64::MAX, 0, MIB), Ok(1 << 63));
        assert_eq!(size(1, 1 << 20, 64 * MIB), Err(Code::OutOfRange));
        assert_eq!(size(-1, 0, MIB), Err(Code::InvalidArgument));
    }

    #[test]
    fn a_mistaken_parameter_never_gives_a_plain_volume() {
        let map =
            |pairs: &[(&str, &str)]| pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let settings =
            |parameters, secrets| Settings::new(&map(parameters), &map(secrets)).map_err(|it| it.to_string());
        assert_eq!(settings(&[("encrypted", "true")], &[("key", "k")]).unwrap().key.as_deref(), Some("k"));
        assert!(settings(&[("encrypted", "true")], &[]).unwrap_err().contains("provisioner-secret"));
        assert!(settings(&[("encrypted", "yes")], &[("key", "k")]).unwrap_err().contains("true or false"));
        assert!(settings(&[("encrypt", "true")], &[("key", "k")]).unwrap_err().contains("`encrypt: true`"));
        assert_eq!(settings(&[("iops", "9")], &[]).unwrap().limits, ["--iops=9"]);
    }

    #[test]
    fn any_name_becomes_one_that_parvol_takes() {
        let usual = "snapshot-6f1c0e9a-47d2-b386-5c1f-0e9a47d2b386";
        assert_eq!(name(usual), usual);
        for odd in ["--force", "a@b", "é", "pvc.deleted", &"x".repeat(128)] {
            assert!(
                name(odd).starts_with("csi-") && parvol_api::check_snapshot_name(&name(odd)).is_ok(),
                "{odd}"
            );
        }
    }
}
