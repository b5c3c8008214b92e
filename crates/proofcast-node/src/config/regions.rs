//! The `[regions.NAME]` tables, and `geoip_file`.

use std::collections::HashMap;
use std::error::Error;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use maxminddb::{LookupResult, Reader, path};
use proofcast_proto::RegionName;
use proofcast_splitter::{RegionConflict, RegionTable};
use serde::Deserialize;

use super::ConfigFile;

const CONTINENT_CODES: [&str; 7] = ["AF", "AN", "AS", "EU", "NA", "OC", "SA"];

/// A database that locates none of this many networks is of another kind, such as one of AS numbers.
const SAMPLED_NETWORK_COUNT: usize = 1_000;

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegionConfig {
    pub groups: Vec<String>,
    /// Each in CIDR notation, or a single address.
    pub networks: Vec<String>,
    /// ISO 3166-1 alpha-2 codes.
    pub countries: Vec<String>,
    pub continents: Vec<String>,
}

/// The region of each listed country and continent, by its code in upper case.
#[derive(Default)]
pub struct LocationTable {
    countries: HashMap<String, RegionName>,
    continents: HashMap<String, RegionName>,
}

/// Validates the regions, and opens no file.
pub fn parse_regions(config: &ConfigFile) -> Result<(RegionTable, LocationTable), Box<dyn Error>> {
    let (mut table, mut locations) = (RegionTable::default(), LocationTable::default());
    for (name, region) in &config.regions {
        for group in &region.groups {
            if !config.groups.contains_key(group) {
                return Err(format!("{group:?} is in [regions.{name}] but not in [groups]").into());
            }
            table.add_group(group, *name)?;
        }
        for text in &region.networks {
            let network = (text.parse().or(text.parse::<IpAddr>().map(IpNet::from))).map_err(|_| {
                format!(
                    "[regions.{name}] has the network {text:?}, expected one such as \"192.0.2.0/24\" or \"2001:db8::/32\""
                )
            })?;
            table.add_network(network, *name)?;
        }
        locations.add_region(*name, region)?;
    }
    let has_locations = !(locations.countries.is_empty() && locations.continents.is_empty());
    match (has_locations, config.geoip_file.is_some()) {
        (true, false) => Err("`countries` and `continents` in [regions] need geoip_file".into()),
        (false, true) => {
            Err("geoip_file is set, but no region has `countries` or `continents`".into())
        }
        _ => Ok((table, locations)),
    }
}

pub fn load_table(config: &ConfigFile) -> Result<RegionTable, Box<dyn Error>> {
    let (mut table, locations) = parse_regions(config)?;
    if let Some(path) = &config.geoip_file {
        let reader = (Reader::open_readfile(path).map_err(Box::from))
            .and_then(check_database)
            .map_err(|cause| format!("cannot use geoip_file {}: {cause}", path.display()))?;
        table.set_geoip_lookup(Arc::new(move |address| {
            let (country, continent) = read_location(&reader.lookup(address).ok()?);
            let region = country.and_then(|code| locations.countries.get(code));
            (region.or_else(|| locations.continents.get(continent?))).copied()
        }));
    }
    Ok(table)
}

impl LocationTable {
    fn add_region(
        &mut self,
        name: RegionName,
        region: &RegionConfig,
    ) -> Result<(), Box<dyn Error>> {
        for text in &region.countries {
            let code = text.to_ascii_uppercase();
            // A common mistake, which would match no address.
            if code == "UK"
                || code.len() != 2
                || !code.bytes().all(|byte| byte.is_ascii_uppercase())
            {
                let expected = "an ISO 3166-1 code of two letters, such as \"GB\"";
                return Err(format!(
                    "[regions.{name}] has the country {text:?}, expected {expected}"
                )
                .into());
            }
            let previous = self.countries.insert(code, name);
            RegionConflict::check(|| format!("country {text:?}"), previous, name)?;
        }
        for text in &region.continents {
            let code = text.to_ascii_uppercase();
            if !CONTINENT_CODES.contains(&code.as_str()) {
                return Err(format!(
                    "[regions.{name}] has the continent {text:?}, expected one of {CONTINENT_CODES:?}"
                )
                .into());
            }
            let previous = self.continents.insert(code, name);
            RegionConflict::check(|| format!("continent {text:?}"), previous, name)?;
        }
        Ok(())
    }
}

fn check_database(reader: Reader<Vec<u8>>) -> Result<Reader<Vec<u8>>, Box<dyn Error>> {
    let has_locations = (reader
        .networks(Default::default())?
        .take(SAMPLED_NETWORK_COUNT))
    .any(|result| result.is_ok_and(|result| read_location(&result) != (None, None)));
    match has_locations {
        true => Ok(reader),
        false => Err(format!(
            "this {:?} database has no countries or continents",
            reader.metadata().database_type
        )
        .into()),
    }
}

/// Returns the codes of the country and the continent, in MaxMind's nested layout or in a flat one.
fn read_location<'a>(result: &LookupResult<'a, Vec<u8>>) -> (Option<&'a str>, Option<&'a str>) {
    let read_code = |path: &[_]| result.decode_path::<&str>(path).ok().flatten();
    (
        read_code(&path!["country", "iso_code"]).or_else(|| read_code(&path!["country_code"])),
        read_code(&path!["continent", "code"]).or_else(|| read_code(&path!["continent_code"])),
    )
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    /// `fixtures/geoip/generate.py` lists the networks of the databases there.
    fn load_text(first_lines: &str, regions: &str) -> Result<RegionTable, String> {
        let text = format!(
            "{first_lines}\nstream = '{}'\nkey_file = 'a'\ncertificate_file = 'b'\nplacement_key_file = 'c'\n\
             [store]\nurl = 'sqlite://d'\n[groups]\nmain = ['a:1']\n{regions}",
            proofcast_proto::SecretKey::from_bytes(&[1; 32]).public_key()
        );
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/geoip/splitter.toml");
        (ConfigFile::parse(&path, &text).and_then(|config| config.load_regions()))
            .map_err(|error| error.to_string())
    }

    #[test]
    fn network_precedes_the_country_which_precedes_the_continent() {
        for file_name in ["nested.mmdb", "flat.mmdb"] {
            let table = load_text(
                &format!("geoip_file = '{file_name}'"),
                "[regions.europe]\ngroups = ['main']\ncontinents = ['EU']\n\
                 [regions.islands]\ncountries = ['gb', 'JP']\nnetworks = ['192.0.2.9']\n\
                 [regions.rest]\nnetworks = ['0.0.0.0/0']",
            )
            .unwrap();
            assert_eq!(table.get_group_region("main"), "europe".parse().ok());
            for (address, expected) in [
                ("192.0.2.1", "europe"),
                ("::ffff:192.0.2.1", "europe"),
                ("192.0.2.9", "islands"),
                ("198.51.100.1", "islands"),
                ("2001:db8:1::1", "islands"),
                ("203.0.113.1", "rest"),
                ("10.0.0.1", "rest"),
                ("2001:db8:2::1", ""),
            ] {
                let region = table.find_region(address.parse().unwrap());
                assert_eq!(region, expected.parse().ok(), "{address} in {file_name}");
            }
        }
    }

    #[test]
    fn errors_name_the_region_and_the_value() {
        let (geoip, europe) = (
            "geoip_file = 'nested.mmdb'",
            "[regions.a]\ncontinents = ['EU']",
        );
        for (first_lines, regions, expected) in [
            (
                "",
                "[regions.a]\ngroups = ['x']",
                "\"x\" is in [regions.a] but not in [groups]",
            ),
            (
                "",
                "[regions.a]\ngroups = ['main']\n[regions.b]\ngroups = ['main']",
                "group \"main\" is in both [regions.a] and [regions.b]",
            ),
            (
                "",
                "[regions.a]\nnetworks = ['10.0.0.0/33']",
                "[regions.a] has the network \"10.0.0.0/33\"",
            ),
            ("", "[regions.a]\nnetwork = []", "unknown field `network`"),
            (
                "",
                "[regions.'a b']",
                "a region name has 1 to 32 characters",
            ),
            ("", europe, "need geoip_file"),
            (geoip, "", "no region has `countries` or `continents`"),
            (geoip, "[regions.a]\ncountries = ['UK']", "such as \"GB\""),
            (
                geoip,
                "[regions.a]\ncontinents = ['Europe']",
                "has the continent \"Europe\"",
            ),
            (
                geoip,
                "[regions.a]\ncountries = ['DE']\n[regions.b]\ncountries = ['de']",
                "country \"de\" is in both",
            ),
            ("geoip_file = 'absent.mmdb'", europe, "absent.mmdb"),
            (
                "geoip_file = 'generate.py'",
                europe,
                "cannot use geoip_file",
            ),
            (
                "geoip_file = 'asn.mmdb'",
                europe,
                "has no countries or continents",
            ),
        ] {
            let error = load_text(first_lines, regions).err().expect(expected);
            assert!(error.contains(expected), "{error}");
        }
    }
}
