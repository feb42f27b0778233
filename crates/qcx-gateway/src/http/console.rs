//! The embedded web console and the OpenAPI document. They hold no data and need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Trusted Types make the browser refuse any string that a script assigns to an HTML sink.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
     frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! embed_files {
    ($($content_type:literal => $($name:literal),+;)+) => {
        [$($((concat!("/", $name), $content_type, include_str!(concat!("../../static/", $name)))),+),+]
    };
}

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = embed_files! {
        "application/json" => "openapi.json";
        "image/svg+xml" => "icon.svg";
        "text/css; charset=utf-8" => "console.css";
        "text/html; charset=utf-8" => "index.html";
        "text/javascript; charset=utf-8" => "account.js", "activity.js", "api.js", "chart.js",
            "dom.js", "estimate.js", "format.js", "health.js", "main.js", "market.js", "outcomes.js",
            "receipt.js", "repeated_input.js", "requests.js", "results.js", "ticket.js",
            "totals.js";
    };
    files.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get((headers, content)))
    })
}
