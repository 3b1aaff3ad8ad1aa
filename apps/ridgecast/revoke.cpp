#include <thread>

#include "content/naming.hpp"
#include "erasure.hpp"
#include "feed_ends.hpp"
#include "media_options.hpp"
#include "runtime/wall_clock.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

/// Keeps a record within one frame.
constexpr std::size_t kMaxKeptPerRevocation = 64;
/// Leaves room for further revocations after one from a host whose clock is far ahead.
constexpr std::int64_t kMaxClockGeneration = UINT32_MAX - (1 << 24);

/// Corrected ages cross a site pole by pole, and later than the records themselves.
constexpr Duration kAgePropagationTimeout = 15s;
constexpr Duration kArrivalCheckInterval = 500ms;

struct RevokeOptions : ErasureOptions {
  std::string target;
  std::optional<std::string> keep_before;
  bool is_forced = false;
  bool is_date_trusted = false;
};

struct RevocationPlan {
  std::vector<KeptRecord> kept_records;
  /// The feeds that were running at the cutoff, each with the first segment that --erase destroys.
  std::map<ndn::Name, SegmentNumber> running_feeds;
  std::vector<ndn::Name> kept_versions;
  std::vector<ndn::Name> voided_versions;
  /// Those of `voided_versions` that an earlier revocation of the key keeps.
  std::vector<ndn::Name> previously_kept_versions;
  std::size_t voided_withdrawal_count = 0;
  /// Those of `voided_versions` that may precede the cutoff.
  std::set<ndn::Name> uncertain_versions;
  /// The kept records of running feeds, each with its first erased segment.
  std::vector<KeptRecord> erasure_limits;
  /// Only its arrival time puts one of `voided_versions` after the cutoff. Poles that have just
  /// rejoined may know an earlier one.
  bool depends_on_arrival_time = false;
};

void plan_version(const ndn::Name& name, const VersionHistory& version, NodeId key_id,
                  std::vector<KeptRecord> kept_records, bool is_erasure,
                  SegmentNumber uncertain_count, RevocationPlan& plan) {
  // Arrival times differ between nodes and after an outage, so the same cutoff can keep less.
  if (is_erasure && !kept_records.empty()) kept_records = extend_for_erasure(version, kept_records);
  std::ranges::copy(kept_records, std::back_inserter(plan.kept_records));
  if (!kept_records.empty() && kept_records.back().segment_limit != kAnySegment &&
      version.state != VersionState::erased) {
    const SegmentNumber limit = std::max(kept_records.back().segment_limit, uncertain_count);
    plan.running_feeds[name] = limit;
    for (const KeptRecord& record : kept_records) {
      if (record.segment_limit != kAnySegment)
        plan.erasure_limits.push_back({record.fingerprint, limit});
    }
  }
  if (std::ranges::count(version.revisions, key_id, &RecordHistory::signer) !=
      std::ssize(version.revisions)) {
    return;
  }
  (kept_records.empty() ? plan.voided_versions : plan.kept_versions).push_back(name);
  if (kept_records.empty() && uncertain_count > 0) plan.uncertain_versions.insert(name);
  if (kept_records.empty() && version.is_kept_by_revocation)
    plan.previously_kept_versions.push_back(name);
}

RevocationPlan plan_revocation(control::Client& client, NodeId key_id, Duration cutoff,
                               const RevokeOptions& options,
                               const control::DirectoryCoverage& coverage) {
  RevocationPlan plan;
  client.visit_history({}, [&](const NameHistory& history, Duration now) {
    for (const VersionHistory& version : history.versions) {
      const std::size_t voided_count = plan.voided_versions.size();
      plan_version(make_versioned_name(history.name, version.version), version, key_id,
                   select_kept_records(version, key_id, cutoff, now, !coverage.error),
                   options.should_erase,
                   count_uncertain_segments(version, cutoff, now, coverage.has_all_records,
                                            options.is_date_trusted),
                   plan);
      plan.depends_on_arrival_time |=
          plan.voided_versions.size() > voided_count && version.state != VersionState::erased &&
          count_uncertain_segments(version, cutoff, now, /*is_history_complete=*/false,
                                   /*is_date_trusted=*/true) > 0;
      std::ranges::copy(select_kept_lengths(version, key_id, cutoff, now),
                        std::back_inserter(plan.kept_records));
    }
    for (const RecordHistory& withdrawal : history.withdrawals) {
      if (withdrawal.signer != key_id) continue;
      if (estimate_arrival_time(withdrawal, now) <= cutoff) {
        plan.kept_records.push_back({withdrawal.fingerprint});
      } else {
        ++plan.voided_withdrawal_count;
      }
    }
  });
  return plan;
}

/// Ends the feeds whose cameras had stopped before the cutoff. This never lowers a limit of the
/// revocation: poles that could not be reached may store more.
void end_running_feeds(RecordSession& session, const RevocationPlan& plan) {
  for (const auto& [name, segment_limit] : plan.running_feeds) {
    try {
      publish_measured_end(session, *session.client.resolve_name(name));
    } catch (const Failure& failure) {
      if (failure.get_code() != ErrorCode::withdrawn) throw;
    }
  }
}

/// Throws Failure if `plan` destroys a version that the previous revocation keeps.
Erasure plan_erasure(control::Client& client, const RevocationPlan& plan) {
  if (!plan.previously_kept_versions.empty()) {
    throw_invalid_input(
        "--erase would destroy {} versions that the last revocation kept, such as {}; repeat its "
        "--keep-before, or first revoke without --erase",
        plan.previously_kept_versions.size(), plan.previously_kept_versions.front().to_uri());
  }
  std::vector<ndn::Name> versions = plan.voided_versions;
  std::erase_if(versions,
                [&](const ndn::Name& name) { return plan.uncertain_versions.contains(name); });
  std::map<ndn::Name, SegmentNumber> feed_tails = plan.running_feeds;
  std::erase_if(feed_tails, [](const auto& item) { return item.second == kAnySegment; });
  return add_dependent_cuts(client, {versions, feed_tails}, CutDependency::source);
}

void publish_revocation_parts(RecordSession& session, Revocation revocation,
                              std::span<const KeptRecord> kept_records) {
  do {
    const auto part = kept_records.first(std::min(kept_records.size(), kMaxKeptPerRevocation));
    revocation.kept_records.assign(part.begin(), part.end());
    session.publish_record(sign_revocation(revocation, session.signer));
    kept_records = kept_records.subspan(part.size());
  } while (!kept_records.empty());
}

/// `revocation.prerequisite_count` counts the records that the caller has signed before.
void publish_revocation(RecordSession& session, Revocation revocation, const RevocationPlan& plan,
                        Duration cutoff) {
  std::vector<KeptRecord> kept_records = plan.kept_records;
  // The limits of an order to erase may exceed those up to which the feeds are served.
  const bool has_higher_limits =
      revocation.is_erasure &&
      std::ranges::any_of(plan.erasure_limits, [&](const KeptRecord& limit) {
        return std::ranges::count(kept_records, limit) == 0;
      });
  if (kept_records.size() > kMaxKeptPerRevocation || has_higher_limits) {
    publish_revocation_parts(
        session,
        {.key_id = revocation.key_id, .generation = revocation.generation, .is_preliminary = true},
        kept_records);
    revocation.prerequisite_count +=
        (kept_records.size() + kMaxKeptPerRevocation - 1) / kMaxKeptPerRevocation;
    kept_records = revocation.is_erasure ? plan.erasure_limits : std::vector<KeptRecord>();
  }
  if (cutoff >= 0s)
    revocation.cutoff_delay = std::chrono::floor<std::chrono::seconds>(read_unix_time() - cutoff);
  publish_revocation_parts(session, revocation, kept_records);
}

/// Of two runs that do not know of each other, the later one replaces the other.
std::uint32_t choose_generation(std::uint32_t highest_known) {
  const auto now = std::chrono::floor<std::chrono::seconds>(read_unix_time());
  return std::max<std::int64_t>(std::int64_t{highest_known} + 1,
                                std::min<std::int64_t>(now.count(), kMaxClockGeneration));
}

/// Makes the poles that `session` cannot reach keep what they had received by `cutoff`.
void publish_cutoff(RecordSession& session, const Revocation& revocation, Duration cutoff) {
  session.publish_record(sign_revocation_cutoff(
      {revocation.key_id, revocation.generation, std::chrono::floor<std::chrono::seconds>(cutoff),
       std::chrono::ceil<std::chrono::milliseconds>(std::max(read_unix_time() - cutoff, 0us))},
      session.signer));
}

std::string format_revocation(const RevokeOptions& options, NodeId key_id,
                              const RevocationPlan& plan) {
  const std::size_t spared_count = options.should_erase ? plan.uncertain_versions.size() : 0;
  std::string text = fmt::format(
      "Revoked key {}. Versions kept: {}; {}: {}. Withdrawals cancelled: {}.", format_id(key_id),
      plan.kept_versions.size(), options.should_erase ? "erased" : "no longer served",
      plan.voided_versions.size() - spared_count, plan.voided_withdrawal_count);
  if (spared_count > 0) {
    text += fmt::format(
        "\nVersions that are not served, but not erased because a pole may have had them "
        "before the cutoff: {}.",
        spared_count);
  }
  if (!options.should_erase && !plan.voided_versions.empty()) {
    text +=
        "\nNothing is erased: 'ridgecast ls --all' lists the versions, and a new --keep-before "
        "serves them again.";
  }
  return text;
}

/// Throws Failure unless the node's records or its knowledge of the mesh name `key_id`.
void check_key_known(control::Client& client, NodeId key_id) {
  bool is_known = client.is_key_known(key_id);
  if (is_known) return;
  client.visit_history({}, [&](const NameHistory& history, Duration /*now*/) {
    is_known |= std::ranges::count(history.withdrawals, key_id, &RecordHistory::signer) > 0;
    for (const VersionHistory& version : history.versions)
      is_known |= std::ranges::count(version.revisions, key_id, &RecordHistory::signer) > 0;
  });
  if (is_known) return;
  throw Failure(ErrorCode::not_found,
                fmt::format("nothing was changed: this node knows no key {}; check the identifier, "
                            "give the certificate file, or add --force",
                            format_id(key_id)));
}

/// Returns true once every pole agrees with the node on the records of `key_id` that had arrived by
/// the Unix time `cutoff`, or false after kAgePropagationTimeout.
bool wait_for_arrival_times(control::Client& client, NodeId key_id, Duration cutoff) {
  const auto deadline = std::chrono::steady_clock::now() + kAgePropagationTimeout;
  while (!client.measure_directory_coverage(0, ArrivalCutoff{key_id, read_unix_time() - cutoff})
              .has_all_records) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kArrivalCheckInterval);
  }
  return true;
}

void revoke_key(const RevokeOptions& options) {
  const bool is_path = options.target.find_first_of("./") != std::string::npos;
  const CertificatePtr certificate = is_path ? load_certificate(options.target) : nullptr;
  const NodeId id = is_path ? certificate->public_key.get_id() : Json(options.target).get<NodeId>();
  const Duration cutoff =
      options.keep_before ? parse_past_time("--keep-before", *options.keep_before) : -kMaxRetention;
  RecordSession session(options);
  if (certificate && session.signer.certificate->role == KeyRole::site &&
      !TrustStore(session.signer.certificate).verify_issuer(certificate->packet)) {
    throw_invalid_input("nothing was changed: {} was not issued by the site key {}", options.target,
                        options.key_path.string());
  }
  if (!certificate && !options.is_forced) check_key_known(session.client, id);
  // Without --keep-before and --erase the list does not matter.
  control::DirectoryCoverage coverage = options.keep_before || options.should_erase
                                            ? session.client.measure_directory_coverage()
                                            : control::DirectoryCoverage{};
  const std::optional<std::string>& coverage_error = coverage.error;
  const std::uint32_t known_generation = session.client.get_generations().revocation;
  if (options.should_erase && options.keep_before && coverage.has_all_records)
    coverage.has_all_records = wait_for_arrival_times(session.client, id, cutoff);
  const RevocationPlan plan = plan_revocation(session.client, id, cutoff, options, coverage);
  Erasure erasure;
  if (options.should_erase) {
    if (options.keep_before && !coverage.has_all_records && !options.is_date_trusted) {
      fmt::print(stderr,
                 "warning: --erase spares all video, because not every pole has confirmed what it "
                 "had by the cutoff; repeat the command once the poles are back or revoked, or add "
                 "--trust-dates\n");
    }
    erasure = confirm_erasure(session, options, coverage_error, [&] {
      if (session.client.get_generations().revocation != known_generation) {
        throw Failure(ErrorCode::not_ready,
                      "nothing was changed: another revocation has arrived; repeat the command");
      }
      return plan_erasure(session.client, plan);
    });
  }
  const bool needs_cutoff =
      options.keep_before && (!coverage.has_all_records || plan.depends_on_arrival_time);
  const Revocation revocation{.key_id = id,
                              .generation = choose_generation(known_generation),
                              .is_erasure = options.should_erase,
                              .prerequisite_count = needs_cutoff ? 1U : 0U};
  if (needs_cutoff) publish_cutoff(session, revocation, cutoff);
  publish_revocation(session, revocation, plan, cutoff);
  publish_erasure_orders(session, erasure);
  end_running_feeds(session, plan);
  end_interrupted_feeds(session, {}, [&](const VersionHistory&, const Stream& feed) {
    return feed.origin == id && !plan.running_feeds.contains(feed.versioned_name);
  });
  if (coverage_error && !options.should_erase) {
    fmt::print(stderr,
               "warning: the counts may be too low, because {}; repeat the command with the same "
               "absolute time once those poles are back\n",
               *coverage_error);
  }
  session.print_result({{"id", id},
                        {"kept_versions", plan.kept_versions},
                        {"voided_versions", plan.voided_versions},
                        {"voided_withdrawal_count", plan.voided_withdrawal_count},
                        {"is_list_complete", !coverage_error}},
                       format_revocation(options, id, plan));
}

}  // namespace

void add_revoke_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"revoke",
                   "Revoke a key: its video stops being served, but stays stored, and its "
                   "withdrawals are cancelled",
                   {"ridgecast revoke keys/crew.cert --keep-before '2027-06-19 21:30:00'",
                    "ridgecast revoke 5f1c9e02a7b34d68 --keep-before '2h ago' --erase",
                    "ridgecast revoke poles/pole-17/pole.cert"}},
                  revoke_key);
  command.add_option("KEY", options.target, "Certificate file or key identifier")->required();
  command
      .add_option("--keep-before", options.keep_before,
                  "Keep what had reached the poles by this time, or by 'now' (default: nothing). A "
                  "later run replaces the time")
      ->type_name("TIME");
  command.add_flag("--force", options.is_forced,
                   "Accept an identifier that the node does not know");
  options.add_erasure_options(command,
                              "List the video that is not kept, ask, and erase it for good");
  command.add_flag("--trust-dates", options.is_date_trusted,
                   "While poles are silent, let --erase destroy what its publisher's clock dates "
                   "after --keep-before");
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
