//! One answer to `ListObjectsV2`.
//!
//! The library's own parser will not do. It takes any XML for an empty last page, ignores `IsTruncated`, and fails on a
//! foreign key that it cannot represent.

use serde::Deserialize;

use crate::Listing;

/// The name of the root element.
#[derive(Deserialize)]
enum Document {
    #[serde(alias = "ListObjectsV2Output", alias = "ListBucketV2Result")]
    ListBucketResult(Page),
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Page {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<Object>,
    #[serde(default)]
    common_prefixes: Vec<Directory>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Object {
    key: String,
    size: u64,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Directory {
    prefix: String,
}

impl Page {
    pub fn parse(body: &[u8]) -> Option<Self> {
        quick_xml::de::from_reader(body).ok().map(|Document::ListBucketResult(page)| page)
    }

    /// `prefix` is what was asked for.
    pub fn add_to(&self, listing: &mut Listing, prefix: &str) -> Result<(), String> {
        let name = |key: &str| {
            let name = key.strip_prefix(prefix).map(String::from);
            name.ok_or_else(|| format!("the server listed {key:?}, which is not there"))
        };
        for object in &self.contents {
            listing.files.push((name(&object.key)?, object.size));
        }
        for directory in &self.common_prefixes {
            listing.directories.push(name(&directory.prefix)?.trim_end_matches('/').into());
        }
        Ok(())
    }

    /// The token of the next page, or else the key after which it starts. `None` if this is the last.
    pub fn continuation(self) -> Option<(Option<String>, Option<String>)> {
        let keys = self.contents.into_iter().map(|it| it.key);
        let last = keys.chain(self.common_prefixes.into_iter().map(|it| it.prefix)).max();
        match self.next_continuation_token.filter(|token| !token.is_empty()) {
            Some(token) => Some((Some(token), None)),
            None => self.is_truncated.then_some((None, last)),
        }
    }
}
