//! What specifications and other programs demand of our certificates and of NBD's start of TLS.

use crate::clients::{program, script};
use crate::harness::{Cluster, succeed};

/// QEMU up to 7.2.18 refuses one that lacks keyEncipherment, and RFC 8813 one that has it.
#[test]
fn a_credential_has_no_key_usage_and_passes_strict_checks() {
    let cluster = Cluster::start("--tls");
    let credential = cluster.issue("user", "admin");
    let openssl = |words: &str| succeed(program(&format!("openssl {words}")).current_dir(&credential));
    let text = openssl("x509 -noout -text -in client-cert.pem");
    assert!(text.contains("X509v3 Extended Key Usage") && !text.contains("X509v3 Key Usage"), "{text}");
    for purpose in ["sslclient", "sslserver"] {
        openssl(&format!("verify -x509_strict -purpose {purpose} -CAfile ca-cert.pem client-cert.pem"));
    }
}

#[test]
fn start_tls_is_invalid_with_data_and_under_tls() {
    let cluster = Cluster::start("--tls");
    cluster.run("volume create disk --size 64M");
    let credential = cluster.issue("gateway", "client disk");
    let (_gateway, address) = cluster.serve(&credential, "disk");
    let replies =
        succeed(script("start_tls.py").args(["127.0.0.1", &address.port().to_string()]).arg(credential));
    assert_eq!(replies, "0x80000003\n0x1\n0x80000003\n");
}
