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

struct RevokeOptions : ErasureOptions {
  std::string target;
  std::optional<std::string> keep_before;
};

struct RevocationPlan {
  std::vector<KeptRecord> kept_records;
  /// The feeds that were running at the cutoff, each with its segment limit.
  std::map<ndn::Name, SegmentNumber> running_feeds;
  std::vector<ndn::Name> kept_versions;
  std::vector<ndn::Name> voided_versions;
  /// Those of `voided_versions` that an earlier revocation of the key keeps.
  std::vector<ndn::Name> previously_kept_versions;
  std::size_t voided_withdrawal_count = 0;
};

void plan_version(const ndn::Name& name, const VersionHistory& version, NodeId key_id,
                  std::vector<KeptRecord> kept_records, bool is_erasure, RevocationPlan& plan) {
  // Arrival times differ between nodes and after an outage, so the same cutoff can keep less.
  if (is_erasure && !kept_records.empty()) kept_records = extend_for_erasure(version, kept_records);
  std::ranges::copy(kept_records, std::back_inserter(plan.kept_records));
  if (!kept_records.empty() && kept_records.back().segment_limit != kAnySegment &&
      version.state != VersionState::erased) {
    plan.running_feeds[name] = kept_records.back().segment_limit;
  }
  if (std::ranges::count(version.revisions, key_id, &RecordHistory::signer) !=
      std::ssize(version.revisions)) {
    return;
  }
  (kept_records.empty() ? plan.voided_versions : plan.kept_versions).push_back(name);
  if (kept_records.empty() && version.is_kept_by_revocation)
    plan.previously_kept_versions.push_back(name);
}

RevocationPlan plan_revocation(control::Client& client, NodeId key_id, Duration cutoff,
                               bool is_erasure, bool is_history_complete) {
  RevocationPlan plan;
  client.visit_history({}, [&](const NameHistory& history, Duration now) {
    for (const VersionHistory& version : history.versions) {
      plan_version(make_versioned_name(history.name, version.version), version, key_id,
                   select_kept_records(version, key_id, cutoff, now, is_history_complete),
                   is_erasure, plan);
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
  return add_dependent_cuts(client, {plan.voided_versions, plan.running_feeds});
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

void publish_revocation(RecordSession& session, const Revocation& revocation,
                        std::vector<KeptRecord> kept_records) {
  if (kept_records.size() > kMaxKeptPerRevocation) {
    publish_revocation_parts(
        session,
        {.key_id = revocation.key_id, .generation = revocation.generation, .is_preliminary = true},
        kept_records);
    std::erase_if(kept_records, [&](const KeptRecord& record) {
      return !revocation.is_erasure || record.segment_limit == kAnySegment;
    });
  }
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
  // The record states the cutoff relative to its own age, which omits the time for which all of its
  // holders are off.
  const Json status = session.client.get_status();
  const auto is_pole = [](const Json& neighbor) { return neighbor.at("role") == "pole"; };
  if (status.at("role") != "relay" && std::ranges::none_of(status.at("neighbors"), is_pole)) return;
  session.publish_record(sign_revocation_cutoff(
      {revocation.key_id, revocation.generation, std::chrono::floor<std::chrono::seconds>(cutoff),
       std::chrono::ceil<std::chrono::milliseconds>(std::max(read_unix_time() - cutoff, 0us))},
      session.signer));
}

std::string format_revocation(const RevokeOptions& options, NodeId key_id,
                              const RevocationPlan& plan) {
  std::string text = fmt::format(
      "Revoked key {}. Versions kept: {}; {}: {}. Withdrawals cancelled: {}.", format_id(key_id),
      plan.kept_versions.size(), options.should_erase ? "erased" : "no longer served",
      plan.voided_versions.size(), plan.voided_withdrawal_count);
  if (!options.should_erase && !plan.voided_versions.empty()) {
    text +=
        "\nNothing is erased: 'ridgecast ls --all' lists the versions, and a new --keep-before "
        "serves them again.";
  }
  return text;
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
  // Without --keep-before and --erase the list does not matter.
  const std::optional<std::string> coverage_error = options.keep_before || options.should_erase
                                                        ? session.client.check_directory_coverage()
                                                        : std::nullopt;
  const std::uint32_t known_generation = session.client.get_generations().revocation;
  const auto create_plan = [&] {
    return plan_revocation(session.client, id, cutoff, options.should_erase, !coverage_error);
  };
  RevocationPlan plan;
  Erasure erasure;
  if (options.should_erase) {
    bool has_plan = false;
    erasure = confirm_erasure(session, options, coverage_error, [&] {
      if (session.client.get_generations().revocation != known_generation) {
        throw Failure(ErrorCode::not_ready,
                      "nothing was changed: another revocation has arrived; repeat the command");
      }
      if (!std::exchange(has_plan, true)) plan = create_plan();
      return plan_erasure(session.client, plan);
    });
  } else {
    plan = create_plan();
  }
  const Revocation revocation{.key_id = id,
                              .generation = choose_generation(known_generation),
                              .is_erasure = options.should_erase};
  if (coverage_error && options.keep_before) publish_cutoff(session, revocation, cutoff);
  publish_revocation(session, revocation, plan.kept_records);
  publish_erasure_orders(session, erasure);
  end_running_feeds(session, plan);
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
  options.add_erasure_options(command,
                              "List the video that is not kept, ask, and erase it for good");
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
