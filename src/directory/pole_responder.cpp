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
  if (!readiness_.is_ready()) return relay_request(sender, request);
  send_reply(sender, request, readiness_.answer_query(limit_to_one_reply(request.query)));
}

void PoleResponder::relay_request(Neighbor sender, const QueryRequest& request) {
  // Relaying for another pole could form a loop.
  if (context_.is_pole(sender) || relayed_lookups_.size() == kMaxRelayedLookupCount) {
    return context_.environment.counters.increment("drop.name_query_not_ready");
  }
  OperationHandle& lookup = relayed_lookups_[request.nonce];
  if (lookup) return;
  lookup = resolver_.start_lookup(limit_to_one_reply(request.query), kRelayTimeout,
                                  /*is_proxied=*/true,
                                  [this, sender, request](const Result<CatalogPage>& result) {
                                    relayed_lookups_.erase(request.nonce);
                                    send_reply(sender, request, result);
                                  });
}

void PoleResponder::send_reply(Neighbor requester, const QueryRequest& request,
                               const Result<CatalogPage>& result) {
  QueryReply reply = make_query_reply(context_.store, request, result, kMaxBundleSize);
  // The requester repeats its query until this pole is ready.
  if (reply.error == ErrorCode::not_ready && !readiness_.is_ready()) return;
  if (reply.error == ErrorCode::not_found || reply.error == ErrorCode::not_ready) {
    const bool is_pole = context_.is_pole(requester);
    if (!miss_quota_.try_consume(requester, context_.environment.now(),
                                 is_pole ? kPoleMissCost : 1)) {
      context_.environment.counters.increment("drop.name_miss_quota");
      if (is_pole || !refusal_quota_.try_consume(requester, context_.environment.now())) return;
      if (!context_.link.try_admit_refusal(requester)) return;
      reply.error = ErrorCode::quota_exceeded;
    } else if (reply.error == ErrorCode::not_found && context_.list_pole_neighbors().empty()) {
      reply.error = ErrorCode::no_route;
    }
  }
  context_.send_message(requester, reply);
}

}  // namespace ridgecast::directory
