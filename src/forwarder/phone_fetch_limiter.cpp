#include "forwarder/phone_fetch_limiter.hpp"

#include "forwarder/unicast_delivery.hpp"

namespace ridgecast {

bool PhoneFetchLimiter::try_admit_entry(const PendingEntry& entry, TimePoint now) {
  return std::ranges::any_of(entry.waiters, [&](const Waiter& waiter) {
    const auto* delivery = dynamic_cast<const UnicastDelivery*>(&waiter);
    if (delivery == nullptr || !delivery->is_for_phone) return true;
    TokenBucketTable& quotas =
        waiter.terms.playback_layer_count > 0 ? playback_quotas_ : transfer_quotas_;
    return quotas.get_bucket(static_cast<std::size_t>(delivery->receiver)).try_consume(now);
  });
}

}  // namespace ridgecast
