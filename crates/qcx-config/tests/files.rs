//! Round trips, hand-edited files and the errors that they get.

use qcx_config::*;
use qcx_protocol::testing::create_test_genesis;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use tempfile::TempDir;

const NODE: &str =
    "[[nodes]]\noperator = 1\ngroups = [0]\nclient_address = \"a:1\"\npeer_address = \"[::1]:2\"\n";

fn create_path() -> (TempDir, PathBuf) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("input.toml");
    (directory, path)
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, ConfigError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains("input.toml") && message.contains(expected), "{message}");
}

#[test]
fn genesis_is_unchanged_by_a_bom_and_crlf() {
    let ((_directory, path), genesis) = (create_path(), create_test_genesis(4, 2));
    save_genesis(&path, &genesis).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}# Edited\n\n{text}").replace('\n', "\r\n")).unwrap();
    assert_eq!(load_genesis(&path).unwrap(), genesis);
    fs::write(&path, text.replace("threshold = 2", "threshold = 9")).unwrap();
    assert_error(load_genesis(&path), "threshold 9");
}

#[test]
fn topology_errors_name_the_line_and_cause() {
    let (_directory, path) = create_path();
    assert_error(load_topology(&path), "No such file");
    for (text, expected) in [
        (NODE.replace("groups", "group"), "line 3: unknown field `group`"),
        (NODE.replace("= 1", "= 4"), "line 2: operator index 4"),
        (NODE.replace("a:1", "a"), "\"a\" of operator 1 is not host:port"),
        (NODE.replace("a:1", "https://a:1"), "is not host:port"),
        (NODE.repeat(2), "operator 1 hosts group 0 more than once"),
    ] {
        fs::write(&path, text).unwrap();
        assert_error(load_topology(&path), expected);
    }
    fs::write(&path, NODE).unwrap();
    let topology = load_topology(&path).unwrap();
    save_topology(&path, &topology).unwrap();
    assert_eq!(load_topology(&path).unwrap(), topology);
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let ((directory, path), key) = (create_path(), KeyFile::generate());
    key.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_error(KeyFile::generate().save(&path), "exists");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    assert_eq!(KeyFile::load(&path).unwrap().seed(), key.seed());
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert_error(KeyFile::load(&path), "mode 640");
}

#[test]
fn damaged_key_file_is_refused_without_printing_the_seed() {
    let (_directory, path) = create_path();
    KeyFile::from_seed([0xab; 32]).save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    for replacement in ["\"acababab", "\"bababab", "abababab"] {
        fs::write(&path, text.replace("\"abababab", replacement)).unwrap();
        let message = KeyFile::load(&path).unwrap_err().to_string();
        assert!(!message.contains("abababab"), "{message}");
    }
}
