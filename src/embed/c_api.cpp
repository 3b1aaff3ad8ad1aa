#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "daemon/config_file.hpp"
#include "embed/session_reader.hpp"
#include "runtime/failure.hpp"

using namespace ridgecast;

struct RidgecastNode : EmbeddedNode {
  using EmbeddedNode::EmbeddedNode;
};

struct RidgecastSession final : SessionReader {
  using SessionReader::SessionReader;
};

namespace {

thread_local std::string last_error;

RidgecastStatus catch_errors(const auto& function) {
  try {
    return function();
  } catch (const std::exception& error) {
    last_error = error.what();
    return RIDGECAST_ERROR;
  }
}

}  // namespace

const char* ridgecast_get_error() { return last_error.c_str(); }

RidgecastStatus ridgecast_start_node(const char* config_path, const RidgecastLimits* limits,
                                     RidgecastNode** node) {
  return catch_errors([&] {
    // The default logger writes to standard output, which belongs to the app.
    static std::once_flag logger_flag;
    std::call_once(logger_flag,
                   [] { spdlog::set_default_logger(spdlog::stderr_logger_mt("ridgecast")); });
    DaemonConfig config = load_config(config_path);
    if (limits != nullptr) {
      if (limits->cache_mb == 0) throw_invalid_input("limits->cache_mb must be at least 1");
      config.node.cache_bytes = std::size_t{limits->cache_mb} << 20;
      config.node.sharing_kbps = limits->sharing_kbps;
    }
    *node = new RidgecastNode(config);
    return RIDGECAST_OK;
  });
}

void ridgecast_stop_node(RidgecastNode* node) { delete node; }

RidgecastStatus ridgecast_list_streams(RidgecastNode* node, const char* prefix,
                                       bool (*visit)(const RidgecastStream*, void*),
                                       void* context) {
  return catch_errors([&] {
    for (CatalogQuery query{.prefix = get_or_throw(ndn::Name::parse_uri(prefix))};;) {
      const CatalogPage page = node->list_catalog(query);
      for (const StreamPtr& stream : page.streams) {
        if (stream->kind == StreamKind::prefix) continue;
        const std::string name = stream->name.to_uri();
        const RidgecastStream entry{name.c_str(), stream->title.c_str(), !stream->segment_count,
                                    to_seconds(stream->duration)};
        if (!visit(&entry, context)) return RIDGECAST_OK;
      }
      if (page.streams.empty() || page.streams.size() >= page.total_count) return RIDGECAST_OK;
      query.advance_past(page.streams);
    }
  });
}

RidgecastStatus ridgecast_open_session(RidgecastNode* node, const char* name,
                                       RidgecastSession** session) {
  return catch_errors([&] {
    *session = new RidgecastSession(*node, get_or_throw(ndn::Name::parse_uri(name)));
    return RIDGECAST_OK;
  });
}

RidgecastStatus ridgecast_read_segment(RidgecastSession* session, uint32_t timeout_ms,
                                       RidgecastSegment* segment) {
  return catch_errors(
      [&] { return session->read_segment(std::chrono::milliseconds(timeout_ms), *segment); });
}

void ridgecast_close_session(RidgecastSession* session) { delete session; }
