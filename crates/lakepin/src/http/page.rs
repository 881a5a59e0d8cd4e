//! The web page. Its files are part of the binary, and hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Rows come from the lake, so nothing in them may run or load anything.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../web/index.html")),
    ("/web/icon.svg", "image/svg+xml", include_str!("../../web/icon.svg")),
    ("/web/style.css", "text/css; charset=utf-8", include_str!("../../web/style.css")),
    ("/web/address.js", SCRIPT, include_str!("../../web/address.js")),
    ("/web/api.js", SCRIPT, include_str!("../../web/api.js")),
    ("/web/app.js", SCRIPT, include_str!("../../web/app.js")),
    ("/web/chosen.js", SCRIPT, include_str!("../../web/chosen.js")),
    ("/web/copy.js", SCRIPT, include_str!("../../web/copy.js")),
    ("/web/dom.js", SCRIPT, include_str!("../../web/dom.js")),
    ("/web/download.js", SCRIPT, include_str!("../../web/download.js")),
    ("/web/explain.js", SCRIPT, include_str!("../../web/explain.js")),
    ("/web/facets.js", SCRIPT, include_str!("../../web/facets.js")),
    ("/web/form.js", SCRIPT, include_str!("../../web/form.js")),
    ("/web/hits.js", SCRIPT, include_str!("../../web/hits.js")),
    ("/web/marks.js", SCRIPT, include_str!("../../web/marks.js")),
    ("/web/names.js", SCRIPT, include_str!("../../web/names.js")),
    ("/web/picture.js", SCRIPT, include_str!("../../web/picture.js")),
    ("/web/problem.js", SCRIPT, include_str!("../../web/problem.js")),
    ("/web/request.js", SCRIPT, include_str!("../../web/request.js")),
    ("/web/result.js", SCRIPT, include_str!("../../web/result.js")),
    ("/web/similar.js", SCRIPT, include_str!("../../web/similar.js")),
    ("/web/sql.js", SCRIPT, include_str!("../../web/sql.js")),
    ("/web/status.js", SCRIPT, include_str!("../../web/status.js")),
    ("/web/token.js", SCRIPT, include_str!("../../web/token.js")),
    ("/web/video.js", SCRIPT, include_str!("../../web/video.js")),
    ("/web/view.js", SCRIPT, include_str!("../../web/view.js")),
    ("/web/words.js", SCRIPT, include_str!("../../web/words.js")),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |routes, &(path, media_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, text)))
    })
}
