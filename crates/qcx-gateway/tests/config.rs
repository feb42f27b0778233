//! `gateway.toml` and token files as people save and mistype them.

use qcx_gateway::{GatewayConfig, create_token_file, read_token_file};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

fn get_documented_config() -> &'static str {
    let manual = include_str!("../../../docs/gateway.md");
    manual.split("```toml\n").nth(1).unwrap().split("```").next().unwrap()
}

fn load_config(directory: &Path, content: impl AsRef<[u8]>) -> Result<GatewayConfig, String> {
    let path = directory.join("gateway.toml");
    fs::write(&path, content).unwrap();
    GatewayConfig::load(&path).map_err(|error| error.to_string())
}

#[test]
fn equivalent_files_load_alike() {
    let (directory, text) = (tempfile::tempdir().unwrap(), get_documented_config());
    let expected = load_config(directory.path(), text).unwrap();
    assert_eq!(expected.clients[0].token_file, directory.path().join("account-1.token"));
    for variant in [
        format!("\u{feff}{text}"),
        format!("# Zürich desk\n\n\n{}", text.trim_end()),
        text.replace('\n', "\r\n"),
        text.replace('\n', "  \n\n\t"),
        text.replace('"', "'").replace(" = ", "=").replace("10000", "10_000"),
        text[text.find("[fix]").unwrap()..].to_owned(),
    ] {
        assert_eq!(load_config(directory.path(), &variant).as_ref(), Ok(&expected), "{variant}");
    }
}

#[test]
fn mistakes_are_refused_with_their_cause() {
    let (directory, text) = (tempfile::tempdir().unwrap(), get_documented_config());
    let client = &text[text.find("[[clients]]").unwrap()..];
    for (original, replacement, expected) in [
        ("thread_count", "Thread_Count", "line 5: unknown field `Thread_Count`"),
        ("read_only = false", "read_only = \"no\"", "expected a boolean"),
        ("thread_count = 4", "thread_count: 4", "line 5"),
        ("\"data\"", "“data”", "line 3"),
        ("\"data\"", "\"\"", "data_directory is empty"),
        ("127.0.0.1:8080", "8080", "line 1: invalid socket address"),
        ("127.0.0.1:8080", "0.0.0.0:8080", "needs a [tls] section"),
        ("127.0.0.1:9878", "[::]:9878", "needs a [tls] section"),
        ("10000", "10", "request_timeout_ms 10"),
        ("thread_count = 4", "thread_count = 0", "thread_count 0"),
        ("259200", "0", "history_retention_s must be"),
        ("259200", "\"3d\"", "line 6"),
        ("[[clients]]", "[clients]", "expected a sequence"),
        ("account = 1\n", "", "missing field `account`"),
        ("\"account-1\"", "\"../a b\"", "clients.name \"../a b\""),
        (client, "", "at least one [[clients]]"),
        (client, &client.repeat(2), "occurs more than once"),
    ] {
        let error = load_config(directory.path(), text.replace(original, replacement)).unwrap_err();
        assert!(error.contains("gateway.toml") && error.contains(expected), "{error}");
    }
    let utf16: Vec<_> =
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(load_config(directory.path(), utf16).unwrap_err().contains("UTF-8"));
}

#[test]
fn token_file_must_be_private_and_long() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.token");
    let token = create_token_file(&path).unwrap();
    assert!(create_token_file(&path).is_err());
    fs::write(&path, format!("\u{feff}{token} \r\n\r\n")).unwrap();
    assert_eq!(read_token_file(&path).unwrap(), token);
    fs::write(&path, "secret").unwrap();
    assert!(read_token_file(&path).unwrap_err().to_string().contains("at least 32"));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(read_token_file(&path).unwrap_err().to_string().contains("chmod 600"));
}
