#include "site_archive.hpp"

#include "archive_directory.hpp"
#include "content/naming.hpp"
#include "control/json.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kCatalogPageSize = 500;

/// Returns the latest version of each name.
std::map<ndn::Name, StreamPtr> list_names(control::Client& client, const ndn::Name& prefix) {
  std::map<ndn::Name, StreamPtr> streams;
  for (CatalogQuery query{.prefix = prefix, .limit = kCatalogPageSize};;) {
    const CatalogPage page = client.list_catalog(query);
    for (const StreamPtr& stream : page.streams) streams[stream->name] = stream;
    if (page.streams.size() >= page.total_count) return streams;
    if (page.streams.empty()) {
      throw Failure(ErrorCode::not_ready, "cannot list the whole catalogue from this node");
    }
    query.advance_past(page.streams);
  }
}

struct ArchivePlan {
  std::vector<StreamPtr> streams;
  std::vector<media::SkippedVersion> skipped_versions;
  std::optional<std::string> coverage_error;
};

/// Plans from the history, because the catalogue hides video that is in custody.
ArchivePlan plan_from_history(control::Client& client, const ndn::Name& prefix) {
  // The result holds only for a list that is made afterwards.
  ArchivePlan plan{.coverage_error = client.check_directory_coverage()};
  client.visit_history(prefix, [&](const NameHistory& history, Duration /*now*/) {
    for (const VersionHistory& version : media::list_archivable_versions(history)) {
      try {
        plan.streams.push_back(
            client.resolve_name(make_versioned_name(history.name, version.version)));
      } catch (const Failure& failure) {
        const ErrorCode code = failure.get_code();
        if (code != ErrorCode::withdrawn && code != ErrorCode::not_found) throw;
        plan.skipped_versions.push_back(media::describe_unserved_version(history.name, version));
      }
    }
  });
  return plan;
}

ArchivePlan plan_from_catalog(control::Client& client, const ndn::Name& prefix) {
  ArchivePlan plan{
      .coverage_error =
          "a phone archives only the names in the catalogue; a pole or a publisher may find more"};
  for (const auto& [name, latest] : list_names(client, prefix)) {
    if (latest->kind == StreamKind::clip) plan.streams.push_back(latest);
    std::ranges::copy(media::list_feed_versions(client, name), std::back_inserter(plan.streams));
  }
  return plan;
}

ArchivePlan plan_archive(control::Client& client, const ndn::Name& prefix) {
  ArchivePlan plan = client.get_status().at("role") == "phone" ? plan_from_catalog(client, prefix)
                                                               : plan_from_history(client, prefix);
  if (plan.streams.empty() && plan.skipped_versions.empty()) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("the catalogue has no video under {}{}", prefix.to_uri(),
                              plan.coverage_error ? "; " + *plan.coverage_error : ""));
  }
  return plan;
}

}  // namespace

void archive_site(const DownloadOptions& options) {
  control::Client client(options.socket_path);
  const ArchivePlan plan = plan_archive(
      client, get_or_throw(ndn::Name::parse_uri(options.name.empty() ? "/" : options.name)));
  ArchiveDirectory archive(options);
  Json files = Json::array();
  std::vector<media::SkippedVersion> failures = plan.skipped_versions;
  std::ranges::for_each(failures, print_skipped_version);
  for (const StreamPtr& stream : plan.streams) {
    const auto run_step = [&](const std::function<void()>& step) {
      try {
        step();
      } catch (const Failure& failure) {
        if (failure.get_code() == ErrorCode::storage_failure) throw;
        failures.push_back({stream->versioned_name, failure.what()});
        print_skipped_version(failures.back());
      }
    };
    std::vector<ArchiveDirectory::Part> parts;
    run_step([&] { parts = archive.list_parts(media::select_version(client, stream)); });
    for (const auto& part : parts) run_step([&] { files.push_back(archive.save_part(part)); });
  }
  archive.sync_files();
  const auto incomplete_count = std::count_if(
      files.begin(), files.end(), [](const Json& file) { return file.at("is_complete") == false; });
  const bool is_complete = incomplete_count == 0 && failures.empty() && !plan.coverage_error;
  if (plan.coverage_error) fmt::print(stderr, "warning: {}\n", *plan.coverage_error);
  options.print_result(
      {{"files", files},
       {"failures", failures},
       {"is_list_complete", !plan.coverage_error},
       {"is_complete", is_complete}},
      fmt::format("{} has {} video files, {} of them with gaps; {} versions were skipped.",
                  options.video_path.string(), files.size(), incomplete_count, failures.size()));
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
