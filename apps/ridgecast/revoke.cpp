#include "content/naming.hpp"
#include "erasure.hpp"
#include "media_options.hpp"
#include "subcommands.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

/// Keeps a record within one frame.
constexpr std::size_t kMaxKeptPerRevocation = 64;

struct RevokeOptions : ErasureOptions {
  std::string target;
  std::optional<std::string> keep_before;
};

/// A feed that was running at the cutoff.
struct RunningFeed {
  /// Its last kept revision.
  KeptRecord record;
  /// The limit must not fall below this.
  SegmentNumber min_segment_count = 0;
};

struct RevocationPlan {
  std::vector<KeptRecord> kept_records;
  std::map<ndn::Name, RunningFeed> running_feeds;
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
  if (!kept_records.empty() && kept_records.back().segment_limit != kAnySegment) {
    plan.running_feeds[name] = {kept_records.back(),
                                is_erasure ? get_kept_segment_count(version) : 0};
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
                               bool is_erasure) {
  RevocationPlan plan;
  client.visit_history({}, [&](const NameHistory& history, Duration now) {
    for (const VersionHistory& version : history.versions) {
      plan_version(make_versioned_name(history.name, version.version), version, key_id,
                   select_kept_records(version, key_id, cutoff, now), is_erasure, plan);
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

/// Returns lower limits for the feeds whose cameras had stopped before the cutoff.
std::vector<KeptRecord> measure_feeds(control::Client& client, const RevocationPlan& plan) {
  std::vector<KeptRecord> records;
  for (const auto& [name, feed] : plan.running_feeds) {
    try {
      const Inventory inventory = client.take_inventory(*client.resolve_name(name));
      const SegmentNumber limit = std::max(inventory.get_segment_count(), feed.min_segment_count);
      if (inventory.is_complete() && limit < feed.record.segment_limit)
        records.push_back({feed.record.fingerprint, limit});
    } catch (const Failure& failure) {
      if (failure.get_code() != ErrorCode::withdrawn) throw;
    }
  }
  return records;
}

/// Throws Failure if `plan` destroys a version that the previous revocation keeps.
Erasure plan_erasure(control::Client& client, const RevocationPlan& plan) {
  if (!plan.previously_kept_versions.empty()) {
    throw_invalid_input(
        "--erase would destroy {} versions that the last revocation kept, such as {}; repeat its "
        "--keep-before, or first revoke without --erase",
        plan.previously_kept_versions.size(), plan.previously_kept_versions.front().to_uri());
  }
  Erasure erasure{plan.voided_versions};
  for (const auto& [name, feed] : plan.running_feeds)
    erasure.feed_tails[name] = feed.record.segment_limit;
  return add_dependent_cuts(client, std::move(erasure));
}

void publish_revocation(RecordSession& session, Revocation revocation,
                        std::span<const KeptRecord> kept_records) {
  do {
    const auto part = kept_records.first(std::min(kept_records.size(), kMaxKeptPerRevocation));
    revocation.kept_records.assign(part.begin(), part.end());
    session.publish_record(sign_revocation(revocation, session.signer));
    kept_records = kept_records.subspan(part.size());
  } while (!kept_records.empty());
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
  const NodeId id = is_path ? load_certificate(options.target)->public_key.get_id()
                            : Json(options.target).get<NodeId>();
  const Duration cutoff =
      options.keep_before ? parse_past_time("--keep-before", *options.keep_before) : -kMaxRetention;
  RecordSession session(options);
  const RevocationPlan plan = plan_revocation(session.client, id, cutoff, options.should_erase);
  const std::uint32_t generation = session.client.get_generations().revocation + 1;
  if (options.should_erase) {
    confirm_erasure(session, options, [&] {
      if (session.client.get_generations().revocation >= generation) {
        throw Failure(ErrorCode::not_ready,
                      "nothing was changed: another revocation has arrived; repeat the command");
      }
      return plan_erasure(session.client, plan);
    });
  }
  const Revocation revocation{
      .key_id = id, .generation = generation, .is_erasure = options.should_erase};
  publish_revocation(session, revocation, plan.kept_records);
  if (const auto limits = measure_feeds(session.client, plan); !limits.empty())
    publish_revocation(session, revocation, limits);
  if (options.should_erase) {
    for (const ndn::Name& name : plan.voided_versions) {
      session.withdraw_versions(get_content_name(name), std::array{*parse_version(name)},
                                /*is_reversible=*/false);
    }
  }
  session.print_result({{"id", id},
                        {"kept_versions", plan.kept_versions},
                        {"voided_versions", plan.voided_versions},
                        {"voided_withdrawal_count", plan.voided_withdrawal_count}},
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
