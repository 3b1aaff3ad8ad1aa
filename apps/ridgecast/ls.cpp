#include "content/naming.hpp"
#include "control/client.hpp"
#include "control/json.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kPageSize = 500;

struct ListOptions : CommonOptions {
  std::filesystem::path socket_path;
  std::string prefix = "/";
  std::size_t limit = SIZE_MAX;
  bool has_all_versions = false;
};

CatalogPage read_catalog(control::Client& client, const ListOptions& options) {
  CatalogQuery query{.prefix = get_or_throw(ndn::Name::parse_uri(options.prefix))};
  CatalogPage catalog;
  do {
    query.limit = std::min(kPageSize, options.limit - catalog.streams.size());
    const CatalogPage page = client.list_catalog(query);
    catalog.total_count = catalog.streams.size() + page.total_count;
    if (page.streams.empty()) break;
    catalog.streams.insert(catalog.streams.end(), page.streams.begin(), page.streams.end());
    std::ranges::copy(page.offline_feeds, std::back_inserter(catalog.offline_feeds));
    query.advance_past(page.streams);
  } while (catalog.streams.size() < std::min(catalog.total_count, options.limit));
  return catalog;
}

std::string format_length(const Stream& stream, bool is_camera_offline) {
  if (stream.kind == StreamKind::prefix) return "-";
  if (is_camera_offline) return "offline";
  return stream.segment_count ? fmt::format("{:.1f} s", to_seconds(stream.duration)) : "running";
}

void list_all_versions(const ListOptions& options) {
  const ndn::Name prefix = get_or_throw(ndn::Name::parse_uri(options.prefix));
  TableRows rows = {{"NAME", "STATE", "RECEIVED", "KEY"}};
  Json versions = Json::array();
  control::Client client(options.socket_path);
  client.visit_history(prefix, [&](const NameHistory& history, Duration now) {
    for (const VersionHistory& version : history.versions) {
      if (versions.size() == options.limit) return;
      const RecordHistory& record = version.revisions.front();
      const auto received_at =
          std::chrono::ceil<std::chrono::seconds>(estimate_arrival_time(record, now));
      versions.push_back({{"name", history.name},
                          {"version", version.version},
                          {"state", version.state},
                          {"received_at", received_at},
                          {"key", record.signer}});
      rows.push_back({make_versioned_name(history.name, version.version).to_uri(),
                      Json(version.state), format_time(received_at), format_id(record.signer)});
    }
  });
  options.print_result({{"versions", versions}}, format_table(rows));
}

void list_streams(const ListOptions& options) {
  if (options.has_all_versions) return list_all_versions(options);
  control::Client client(options.socket_path);
  const CatalogPage catalog = read_catalog(client, options);
  const std::set<StreamId> offline_feeds(catalog.offline_feeds.begin(),
                                         catalog.offline_feeds.end());
  Json result = catalog;
  result.erase("offline_feeds");
  for (Json& stream : result.at("streams")) {
    if (offline_feeds.contains(stream.at("id").get<StreamId>())) stream["is_camera_offline"] = true;
  }
  TableRows rows = {{"NAME", "KIND", "LENGTH", "PUBLISHED", "TITLE"}};
  for (const StreamPtr& stream : catalog.streams) {
    rows.push_back({stream->name.to_uri(), Json(stream->kind),
                    format_length(*stream, offline_feeds.contains(stream->id)),
                    format_time(stream->published_at), stream->title});
  }
  options.print_result(result, catalog.streams.empty()
                                   ? fmt::format("Nothing is published under {}", options.prefix)
                                   : format_table(rows));
}

}  // namespace

void add_ls_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"ls",
                   "List the live feeds, then the clips, newest first",
                   {"ridgecast ls", "ridgecast ls /hartwell/replay --limit 10"}},
                  list_streams);
  command.add_option("PREFIX", options.prefix, "List only the names under this prefix");
  command.add_option("--limit", options.limit, "List at most this many names")
      ->check(CLI::PositiveNumber);
  command.add_flag("--all", options.has_all_versions,
                   "List every version with its state, ended ones included");
  add_socket_option(command, options.socket_path);
}

}  // namespace ridgecast::cli
