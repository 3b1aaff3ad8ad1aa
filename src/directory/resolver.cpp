#include "directory/resolver.hpp"

#include <utility>

namespace ridgecast::directory {
namespace {

constexpr std::size_t kMaxLookupCount = 1024;
/// A little more than the radio's own retries of the request and of the reply take.
constexpr Duration kFirstRetryDelay = 25ms;
constexpr unsigned kMaxBackoffExponent = 4;

bool is_match(const ndn::Name& name, const Stream& stream) {
  return name == stream.name || name == stream.versioned_name;
}

bool is_match(StreamId id, const Stream& stream) { return id == stream.id; }

bool is_match(const CatalogQuery& query, const Stream& stream) {
  return query.prefix.is_prefix_of(stream.name) && stream.kind == query.kind.value_or(stream.kind);
}

std::size_t get_name_size(const Query& query) {
  if (const auto* name = std::get_if<ndn::Name>(&query)) return name->get_value().size();
  const auto* catalog = std::get_if<CatalogQuery>(&query);
  return catalog ? catalog->prefix.get_value().size() : 0;
}

}  // namespace

Resolver::Lookup::Lookup(Resolver& resolver, Query initial_query, Duration timeout, bool proxied,
                         Callback<CatalogPage> on_done)
    : query(std::move(initial_query)),
      started_at(resolver.context_.environment.now()),
      deadline(started_at + std::min(timeout, kMaxRequestLifetime)),
      is_proxied(proxied),
      resolver_(resolver),
      on_done_(std::move(on_done)),
      timer_(resolver.context_.environment.scheduler, [this] { on_timer(); }) {
  if (resolver.lookups_.size() < kMaxLookupCount) assign_nonce();
  schedule_step(0s);
}

Resolver::Lookup::~Lookup() { release_nonce(); }

void Resolver::Lookup::assign_nonce() {
  release_nonce();
  do {
    nonce = resolver_.context_.draw_nonce();
  } while (!resolver_.lookups_.emplace(nonce, this).second);
}

void Resolver::Lookup::release_nonce() { resolver_.lookups_.erase(std::exchange(nonce, 0)); }

void Resolver::Lookup::on_timer() {
  Environment& environment = resolver_.context_.environment;
  if (nonce == 0) {
    environment.counters.increment("drop.lookup_table_full");
    return fail_lookup(ErrorCode::congestion);
  }
  if (get_name_size(query) > kMaxQueryNameSize) return resolver_.finish_locally(*this);
  resolver_.advance_lookup(*this, environment.now() >= deadline);
}

void Resolver::Lookup::finish_lookup(Result<CatalogPage> result) {
  release_nonce();
  timer_.cancel();
  if (result) {
    result->streams.insert(result->streams.begin(), earlier_streams_.begin(),
                           earlier_streams_.end());
    result->total_count += excluded_count_;
    const Context& context = resolver_.context_;
    if (context.store.get_role() == NodeRole::phone) {
      std::ranges::copy(earlier_offline_feeds_, std::back_inserter(result->offline_feeds));
    } else {
      result->offline_feeds = context.list_offline_feeds(result->streams);
    }
  }
  std::exchange(on_done_, {})(std::move(result));
}

void Resolver::Lookup::accept_page(const CatalogPage& page) {
  auto* catalog = std::get_if<CatalogQuery>(&query);
  const std::size_t count = page.streams.size();
  if (!catalog || count == 0 || count >= catalog->limit ||
      catalog->offset + count >= page.total_count) {
    return finish_lookup(page);
  }
  earlier_streams_.insert(earlier_streams_.end(), page.streams.begin(), page.streams.end());
  std::ranges::copy(page.offline_feeds, std::back_inserter(earlier_offline_feeds_));
  const std::size_t end_offset = catalog->offset + count;
  catalog->advance_past(page.streams);
  excluded_count_ += end_offset - catalog->offset;
  catalog->limit -= count;
  pole_attempt_count = phone_attempt_count = 0;
  assign_nonce();
  schedule_step(0s);
}

void Resolver::Lookup::schedule_step(Duration delay) {
  timer_.start_at(std::min(resolver_.context_.environment.now() + delay, deadline));
}

void Resolver::Lookup::ask_pole(Neighbor pole) {
  const Context& context = resolver_.context_;
  context.send_message(pole, QueryRequest{.nonce = nonce, .query = query});
  const Duration delay =
      kFirstRetryDelay * (1 << std::min(pole_attempt_count++ / 2, kMaxBackoffExponent));
  schedule_step(context.environment.random.draw_duration(delay, delay * 3 / 2));
}

OperationHandle Resolver::start_lookup(Query query, Duration timeout, bool is_proxied,
                                       Callback<CatalogPage> on_done) {
  return std::make_unique<Lookup>(*this, std::move(query), timeout, is_proxied, std::move(on_done));
}

void Resolver::on_reply(Neighbor sender, const QueryReply& reply) {
  const auto found = lookups_.find(reply.nonce);
  if (found != lookups_.end()) handle_reply(*found->second, sender, reply);
}

std::optional<CatalogPage> Resolver::verify_reply(const Query& query, Neighbor sender,
                                                  const QueryReply& reply) {
  context_.add_records(sender, reply.records);
  if (reply.error) return std::nullopt;
  CatalogPage page{.total_count = reply.total_count,
                   .untrusted_versions = reply.untrusted_versions};
  if (context_.is_pole(sender)) page.offline_feeds = reply.offline_feeds;
  for (const StreamId id : reply.streams) {
    const auto found = context_.store.answer_query(id);
    if (!found) continue;
    const StreamPtr& stream = found->streams.front();
    if (std::visit([&](const auto& subject) { return is_match(subject, *stream); }, query)) {
      page.streams.push_back(stream);
    }
  }
  const auto* catalog = std::get_if<CatalogQuery>(&query);
  const std::size_t expected_count = catalog ? std::min(reply.streams.size(), catalog->limit) : 1;
  if (page.streams.size() == expected_count) return page;
  context_.environment.counters.increment("drop.name_reply_invalid");
  return std::nullopt;
}

void Resolver::finish_locally(Lookup& lookup) {
  lookup.finish_lookup(context_.store.answer_query(lookup.query));
}

}  // namespace ridgecast::directory
