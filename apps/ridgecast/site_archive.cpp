#include "site_archive.hpp"

#include <mutex>
#include <thread>

#include "archive_directory.hpp"
#include "content/naming.hpp"
#include "control/json.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast::cli {
namespace {

constexpr std::size_t kCatalogPageSize = 500;
/// See journal/export-speed.md.
constexpr std::size_t kMaxConcurrentOriginCount = 4;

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
  /// The versions that the node knows, each with the first segment that a cutoff excludes.
  std::map<StreamId, SegmentNumber> known_versions;
  /// The names of those that have expired.
  std::map<StreamId, ndn::Name> expired_versions;
};

/// Plans from the history, because the catalogue hides video that is in custody.
ArchivePlan plan_from_history(control::Client& client, const ndn::Name& prefix,
                              unsigned spare_pole_count) {
  // The result holds only for a list that is made afterwards.
  ArchivePlan plan{.coverage_error = client.check_directory_coverage(spare_pole_count)};
  client.visit_history(prefix, [&](const NameHistory& history, Duration /*now*/) {
    for (const VersionHistory& version : history.versions) {
      const StreamId id = compute_stream_id(history.name, version.version);
      plan.known_versions[id] = version.cutoff_segment;
      if ((version.state == VersionState::expired || version.state == VersionState::cut_source) &&
          !version.is_revoked_or_withdrawn()) {
        plan.expired_versions[id] = make_versioned_name(history.name, version.version);
      }
    }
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

ArchivePlan plan_archive(control::Client& client, const ndn::Name& prefix,
                         unsigned spare_pole_count) {
  ArchivePlan plan = client.get_status().at("role") == "phone"
                         ? plan_from_catalog(client, prefix)
                         : plan_from_history(client, prefix, spare_pole_count);
  for (const StreamPtr& stream : plan.streams) plan.known_versions.emplace(stream->id, kAnySegment);
  return plan;
}

/// Returns what the spool of `video_path` has from segment `first` on, if its version is under
/// `prefix` and has expired since an earlier run. One that has no description, or whose version
/// the node does not know, is added to the skipped versions of `plan`.
std::optional<media::Selection> select_expired_spool(control::Client& client,
                                                     const std::filesystem::path& video_path,
                                                     SegmentNumber first, const ndn::Name& prefix,
                                                     ArchivePlan& plan) {
  const media::DownloadSpool spool(video_path);
  const std::set<SegmentKey> keys = spool.list_segments();
  if (keys.empty()) return std::nullopt;
  const auto [id, last_segment] = *keys.rbegin();
  const auto known = plan.known_versions.find(id);
  const bool is_known = known != plan.known_versions.end();
  SegmentNumber end = std::min(last_segment + 1, is_known ? known->second : kAnySegment);
  const auto expired = plan.expired_versions.find(id);
  if (end <= first || (is_known && expired == plan.expired_versions.end())) return std::nullopt;
  ndn::Name name = is_known ? expired->second : prefix;
  for (const StreamPtr& stream : spool.load_streams()) {
    if (stream->id != id) continue;
    if (!prefix.is_prefix_of(stream->name)) return std::nullopt;
    // A phone has no history, and a pole may have evicted the version.
    if (!is_known) {
      if (client.is_version_withdrawn(*stream)) return std::nullopt;
      if (const auto version = client.find_version_history(*stream)) {
        if (version->is_revoked_or_withdrawn()) return std::nullopt;
        end = std::min(end, version->cutoff_segment);
        if (end <= first) return std::nullopt;
      }
    }
    if (is_known || (stream->retain_until && *stream->retain_until <= read_unix_time()))
      return media::Selection{.stream = stream, .segments = {end}, .expired_count = end - first};
    name = stream->versioned_name;
  }
  plan.skipped_versions.push_back(
      {name, fmt::format("{}.partial has the segments of a version {}; move that directory away to "
                         "complete the archive",
                         video_path.string(),
                         is_known ? "that has expired, but not the description that a file needs"
                                  : "that this node does not know")});
  return std::nullopt;
}

/// The files of one version.
struct VersionJob {
  StreamPtr stream;
  /// If present, the job writes only this unfinished file.
  std::optional<media::Selection> expired_spool;
  std::vector<Json> files;
  std::vector<media::SkippedVersion> failures;
};

void run_job(VersionJob& job, const ArchiveDirectory& archive, control::Client& client,
             media::Downloader& downloader) {
  const auto run_step = [&](const std::function<void()>& step) {
    try {
      step();
    } catch (const Failure& failure) {
      if (failure.get_code() == ErrorCode::storage_failure) throw;
      job.failures.push_back({job.stream->versioned_name, failure.what()});
      print_skipped_version(job.failures.back());
    }
  };
  std::vector<ArchiveDirectory::Part> parts;
  if (job.expired_spool) {
    parts.push_back({*job.expired_spool});
  } else {
    run_step([&] { parts = archive.list_parts(media::select_version(client, job.stream)); });
  }
  for (const auto& part : parts)
    run_step([&] { job.files.push_back(archive.save_part(part, downloader)); });
}

/// Runs the jobs of each origin in turn, and several origins at once: their custodians lie in
/// different directions, whose paths share only the last channel. Re-encoding is slower than one
/// path, so it takes one origin at a time. The first exception stops all jobs.
void run_jobs(std::vector<VersionJob>& jobs, const ArchiveDirectory& archive,
              const DownloadOptions& options) {
  std::map<NodeId, std::vector<VersionJob*>> jobs_by_origin;
  for (VersionJob& job : jobs) jobs_by_origin[job.stream->origin].push_back(&job);
  auto next_origin = jobs_by_origin.begin();
  std::mutex mutex;
  std::exception_ptr first_error;
  const auto take_origin_jobs = [&] {
    const std::lock_guard lock(mutex);
    return next_origin == jobs_by_origin.end() ? std::vector<VersionJob*>()
                                               : (next_origin++)->second;
  };
  const auto has_failed = [&] {
    const std::lock_guard lock(mutex);
    return first_error != nullptr;
  };
  media::DownloadSettings settings = options.make_download_settings();
  settings.is_stop_requested = [&, has_signal = settings.is_stop_requested] {
    return has_signal() || has_failed();
  };
  const auto run_worker = [&] {
    try {
      control::Client client(options.socket_path);
      media::Downloader downloader(settings);
      for (auto taken = take_origin_jobs(); !taken.empty(); taken = take_origin_jobs()) {
        for (VersionJob* job : taken) {
          if (!has_failed()) run_job(*job, archive, client, downloader);
        }
      }
    } catch (...) {
      const std::lock_guard lock(mutex);
      if (!first_error) first_error = std::current_exception();
    }
  };
  const std::size_t worker_count =
      std::min(jobs_by_origin.size(),
               options.encoding == media::VideoEncoding::stored ? kMaxConcurrentOriginCount : 1);
  std::vector<std::jthread> workers(worker_count);
  for (std::jthread& worker : workers) worker = std::jthread(run_worker);
  workers.clear();
  if (first_error) std::rethrow_exception(first_error);
}

struct ArchiveResult {
  Json json;
  std::string text;

  bool is_complete() const { return json.at("is_complete"); }
};

ArchiveResult run_archive_pass(const DownloadOptions& options) {
  control::Client client(options.socket_path);
  const ndn::Name prefix =
      get_or_throw(ndn::Name::parse_uri(options.name.empty() ? "/" : options.name));
  ArchivePlan plan = plan_archive(client, prefix, options.spare_pole_count);
  std::vector<media::Selection> expired_spools;
  const auto check_has_video = [&] {
    if (!plan.streams.empty() || !plan.skipped_versions.empty() || !expired_spools.empty()) return;
    throw Failure(plan.coverage_error ? ErrorCode::not_ready : ErrorCode::not_found,
                  fmt::format("the catalogue has no video under {}{}", prefix.to_uri(),
                              plan.coverage_error ? "; " + *plan.coverage_error : ""));
  };
  if (!exists(options.video_path)) check_has_video();
  // A publisher also counts the time for which all poles are off, until it has their ages.
  ArchiveDirectory archive(
      options, client.get_status().at("role") == "publisher" ? plan.coverage_error : std::nullopt);
  for (const auto& [video_path, first] : archive.list_unfinished_files(prefix)) {
    const auto selection = select_expired_spool(client, video_path, first, prefix, plan);
    if (!selection) continue;
    if (video_path == archive.get_video_path(*selection->stream, first)) {
      expired_spools.push_back(*selection);
      continue;
    }
    plan.skipped_versions.push_back(
        {selection->stream->versioned_name,
         fmt::format("{}.partial belongs to another export, and its version has expired; move that "
                     "directory away to complete the archive",
                     video_path.string())});
  }
  check_has_video();
  std::vector<media::SkippedVersion> failures = plan.skipped_versions;
  std::ranges::for_each(failures, print_skipped_version);
  std::vector<VersionJob> jobs;
  jobs.reserve(expired_spools.size() + plan.streams.size());
  for (const media::Selection& selection : expired_spools)
    jobs.push_back({selection.stream, selection});
  for (const StreamPtr& stream : plan.streams) jobs.push_back({stream});
  run_jobs(jobs, archive, options);
  Json files = Json::array();
  for (const VersionJob& job : jobs) {
    std::ranges::copy(job.files, std::back_inserter(files));
    std::ranges::copy(job.failures, std::back_inserter(failures));
  }
  archive.sync_files();
  const auto incomplete_count = std::count_if(
      files.begin(), files.end(), [](const Json& file) { return file.at("is_complete") == false; });
  const bool is_complete = incomplete_count == 0 && failures.empty() && !plan.coverage_error;
  if (plan.coverage_error) fmt::print(stderr, "warning: {}\n", *plan.coverage_error);
  return {
      {{"files", files},
       {"failures", failures},
       {"is_list_complete", !plan.coverage_error},
       {"is_complete", is_complete}},
      fmt::format("{} has {} video files, {} of them with gaps; {} versions were skipped.",
                  options.video_path.string(), files.size(), incomplete_count, failures.size())};
}

}  // namespace

void archive_site(const DownloadOptions& options) {
  const ArchiveResult result = run_archive_pass(options);
  options.print_result(result.json, result.text);
  if (!result.is_complete()) throw CLI::RuntimeError(kExitIncomplete);
}

void follow_site(const DownloadOptions& options, Duration interval) {
  using Clock = std::chrono::steady_clock;
  const auto is_stop_requested = catch_stop_signals();
  // A wrong socket or a directory that is in use fails now. Later, the daemon may be restarting.
  control::Client(options.socket_path).get_status();
  if (exists(options.video_path)) ArchiveDirectory(options, std::nullopt).sync_files();
  bool is_complete = false;
  // The start of the latest pass that could list all of the site's video.
  std::optional<Clock::time_point> listed_at;
  const auto measure_lag = [&] {
    return std::chrono::ceil<std::chrono::seconds>(Clock::now() - *listed_at).count();
  };
  while (!is_stop_requested()) {
    const Clock::time_point start_time = Clock::now();
    is_complete = false;
    try {
      ArchiveResult result = run_archive_pass(options);
      is_complete = result.is_complete();
      if (result.json.at("is_list_complete")) listed_at = start_time;
      const Json& lag = result.json["lag_s"] = listed_at ? Json(measure_lag()) : Json();
      options.print_result(
          result.json, listed_at
                           ? fmt::format("{} It is {} s behind the site.", result.text, lag.dump())
                           : result.text + " Its lag is unknown: no pass has listed all video.");
      std::fflush(stdout);
    } catch (const std::runtime_error& error) {
      const auto* failure = dynamic_cast<const Failure*>(&error);
      if (failure && (failure->get_code() == ErrorCode::invalid_input ||
                      failure->get_code() == ErrorCode::storage_failure))
        throw;
      fmt::print(stderr, "warning: this pass has failed: {}\n", error.what());
    }
    while (!is_stop_requested() && Clock::now() < start_time + interval)
      std::this_thread::sleep_for(100ms);
  }
  if (listed_at) {
    fmt::print(stderr,
               "warning: the archive lacks any video of the last {} s; run 'export --all' once "
               "more to add it\n",
               measure_lag());
  }
  if (!is_complete) throw CLI::RuntimeError(kExitIncomplete);
}

}  // namespace ridgecast::cli
