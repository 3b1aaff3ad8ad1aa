#include "directory/pole_responder.hpp"

#include "directory/query_reply.hpp"

namespace ridgecast::directory {
namespace {

constexpr unsigned kPoleQueriesPerSecond = 100;
constexpr unsigned kCatalogQueryCost = 4;
constexpr unsigned kMissesPerSecond = 8;
/// A pole can spread its queries over several neighbours, which share one channel.
constexpr unsigned kPoleMissCost = 4;
/// An honest phone backs off at the first refusal; answering the rest would double a flood's
/// airtime.
constexpr unsigned kRefusalsPerSecond = 2;
constexpr std::size_t kMaxRelayedLookupCount = 256;
constexpr Duration kRelayTimeout = 2s;
/// Covers the check of all poles that precedes "not found", on a site of 400.
constexpr Duration kAbsenceTimeout = 3500ms;

bool is_miss(const Result<CatalogPage>& page) {
  return !page &&
         (page.error().code == ErrorCode::not_found || page.error().code == ErrorCode::not_ready);
}

}  // namespace

PoleResponder::PoleResponder(const Context& context, const Readiness& readiness, Resolver& resolver)
    : context_(context),
      readiness_(readiness),
      resolver_(resolver),
      query_quota_(kPoleQueriesPerSecond),
      miss_quota_(kMissesPerSecond),
      refusal_quota_(kRefusalsPerSecond) {
  context.set_handler<QueryRequest>(std::bind_front(&PoleResponder::on_request, this));
}

void PoleResponder::on_request(Neighbor sender, const QueryRequest& request) {
  if (request.is_for_phones) return;
  const unsigned cost = std::holds_alternative<CatalogQuery>(request.query) ? kCatalogQueryCost : 1;
  if (!query_quota_.try_consume(sender, context_.environment.now(), cost)) {
    return context_.environment.counters.increment("drop.name_query_quota");
  }
  if (relayed_lookups_.contains(request.nonce)) return;
  if (!readiness_.is_ready()) return relay_request(sender, request);
  const Result<CatalogPage> page = readiness_.answer_query(limit_to_one_reply(request.query));
  if (is_miss(page) && !try_admit_miss(sender, request)) return;
  if (!page && page.error().code == ErrorCode::not_found &&
      std::holds_alternative<ndn::Name>(request.query)) {
    return start_lookup(sender, request, kAbsenceTimeout);
  }
  send_reply(sender, request, page);
}

void PoleResponder::relay_request(Neighbor sender, const QueryRequest& request) {
  // Relaying for another pole could form a loop.
  if (context_.is_pole(sender))
    return context_.environment.counters.increment("drop.name_query_not_ready");
  start_lookup(sender, request, kRelayTimeout);
}

void PoleResponder::start_lookup(Neighbor sender, const QueryRequest& request, Duration timeout) {
  if (relayed_lookups_.size() == kMaxRelayedLookupCount)
    return context_.environment.counters.increment("drop.name_query_not_ready");
  const bool is_admitted = readiness_.is_ready();
  relayed_lookups_[request.nonce] = resolver_.start_lookup(
      limit_to_one_reply(request.query), timeout, /*is_proxied=*/true,
      [this, sender, request, is_admitted](const Result<CatalogPage>& result) {
        relayed_lookups_.erase(request.nonce);
        // The requester repeats its query until this pole is ready.
        if (!result && result.error().code == ErrorCode::not_ready && !readiness_.is_ready())
          return;
        if (is_admitted || !is_miss(result) || try_admit_miss(sender, request))
          send_reply(sender, request, result);
      });
}

bool PoleResponder::try_admit_miss(Neighbor requester, const QueryRequest& request) {
  const TimePoint now = context_.environment.now();
  const bool is_pole = context_.is_pole(requester);
  if (miss_quota_.try_consume(requester, now, is_pole ? kPoleMissCost : 1)) return true;
  context_.environment.counters.increment("drop.name_miss_quota");
  if (!is_pole && refusal_quota_.try_consume(requester, now) &&
      context_.link.try_admit_refusal(requester)) {
    send_reply(requester, request, make_query_error(ErrorCode::quota_exceeded, request.query));
  }
  return false;
}

void PoleResponder::send_reply(Neighbor requester, const QueryRequest& request,
                               const Result<CatalogPage>& result) {
  const auto* catalog = std::get_if<CatalogQuery>(&request.query);
  const std::vector<StreamId> offline_feeds = result && catalog && !catalog->is_version_list
                                                  ? context_.list_offline_feeds(result->streams)
                                                  : std::vector<StreamId>();
  QueryReply reply = make_query_reply(context_.store, request, result,
                                      kMaxBundleSize - offline_feeds.size() * sizeof(StreamId));
  reply.offline_feeds = offline_feeds;
  if (reply.error == ErrorCode::not_found && context_.list_pole_neighbors().empty())
    reply.error = ErrorCode::no_route;
  context_.send_message(requester, reply);
}

}  // namespace ridgecast::directory
