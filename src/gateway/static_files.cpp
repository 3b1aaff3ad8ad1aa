#include "gateway/static_files.hpp"

#include <boost/algorithm/string.hpp>
#include <boost/crc.hpp>

#include "gateway/responses.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::gateway {
namespace {

constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; media-src 'self' blob:; "
    "frame-ancestors 'none'";

std::string get_content_type(std::string_view path) {
  constexpr std::array<std::pair<std::string_view, const char*>, 9> kTypesByExtension{{
      {".html", "text/html; charset=utf-8"},
      {".txt", "text/plain; charset=utf-8"},
      {".js", "text/javascript"},
      {".css", "text/css"},
      {".svg", "image/svg+xml"},
      {".png", "image/png"},
      {".webmanifest", "application/manifest+json"},
      {".mp4", "video/mp4"},
      {".wasm", "application/wasm"},
  }};
  for (const auto& [extension, type] : kTypesByExtension) {
    if (path.ends_with(extension)) return type;
  }
  return "application/octet-stream";
}

}  // namespace

StaticFiles::StaticFiles(const std::filesystem::path& root) {
  if (root.empty()) return;
  if (!exists(root / "index.html")) {
    throw_invalid_input("web_root '{}' has no index.html; scripts/build creates it in web/dist",
                        root.string());
  }
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    if (!entry.is_regular_file()) continue;
    files_by_path_["/" + entry.path().lexically_relative(root).generic_string()] = {entry.path()};
  }
}

const StaticFiles::File* StaticFiles::load_file(const std::string& path) {
  const auto found = files_by_path_.find(path);
  if (found == files_by_path_.end()) return nullptr;
  File& file = found->second;
  if (!file.body) {
    file.body = http::create_body(read_small_file(file.path));
    boost::crc_32_type checksum;
    checksum.process_bytes(file.body->data(), file.body->size());
    file.entity_tag = fmt::format("\"{:08x}\"", checksum.checksum());
  }
  return &file;
}

void StaticFiles::serve_path(http::Exchange& exchange, std::string_view path) {
  // Links that were joined from parts often have a repeated or a final slash.
  const std::string trimmed_path =
      '/' + boost::trim_copy_if(std::string(path), boost::is_any_of("/"));
  if (trimmed_path != path &&
      (trimmed_path == "/" || files_by_path_.contains(trimmed_path + ".html"))) {
    return exchange.send_response(create_redirect(trimmed_path));
  }
  std::string file_path(path == "/" ? "/index" : path);
  if (!files_by_path_.contains(file_path)) file_path += ".html";
  const bool is_missing = !files_by_path_.contains(file_path);
  if (is_missing && !path.starts_with("/api/")) file_path = "/404.html";
  if (!files_by_path_.contains(file_path)) {
    return send_error(exchange, {ErrorCode::not_found, fmt::format("no page at {}", path)});
  }
  // The file names under /assets/ contain a hash or a version.
  http::Response response{
      .status = is_missing ? 404U : 200U,
      .content_type = get_content_type(file_path),
      .cache_control = file_path.starts_with("/assets/") ? kImmutableCacheControl : "no-cache",
      .headers = {{"Vary", "Accept-Encoding"}}};
  // Chromium opens a spare connection with the page, which then serves the thumbnails.
  response.is_last_on_connection = file_path == "/index.html";
  const http::Request& request = exchange.get_request();
  const bool is_compressed = request.accepts_gzip && files_by_path_.contains(file_path + ".gz");
  if (is_compressed) response.headers.emplace_back("Content-Encoding", "gzip");
  try {
    const File* policy = load_file(file_path + ".csp");
    response.headers.emplace_back("Content-Security-Policy",
                                  policy != nullptr
                                      ? std::string(policy->body->begin(), policy->body->end())
                                      : kContentSecurityPolicy);
    const File& file = *load_file(is_compressed ? file_path + ".gz" : file_path);
    response.headers.emplace_back("ETag", file.entity_tag);
    response.body = file.body;
    if (!is_missing && request.if_none_match.find(file.entity_tag) != std::string::npos) {
      response.status = 304;
      response.body = http::create_body("");
    }
  } catch (const Failure&) {
    return send_error(exchange, {ErrorCode::storage_failure, fmt::format("cannot read {}", path)});
  }
  exchange.send_response(std::move(response));
}

}  // namespace ridgecast::gateway
