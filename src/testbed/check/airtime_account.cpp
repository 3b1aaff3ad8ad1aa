// The `airtime_account` and `jams` keys of summary.json.

#include "testbed/check/metrics.hpp"
#include "testbed/history/json.hpp"

namespace ridgecast::testbed {
namespace {

/// Calls `visit(name, pointer)` for each member of AirtimeCosts.
void visit_costs(auto visit) {
  detail::visit_members<AirtimeCosts>([&](auto member) { visit(member.name, member.pointer); });
}

void add_costs(AirtimeCosts& sum, const AirtimeCosts& costs) {
  visit_costs([&](const char*, auto member) { sum.*member += costs.*member; });
}

struct AccountSum {
  void add_account(const AirtimeAccount& account) {
    for (std::size_t use = 0; use < uses.size(); ++use) {
      add_costs(uses[use], account.uses.at(use));
      add_costs(total, account.uses[use]);
    }
  }

  /// Adds one key for each use to `output`, with the times in multiples of `unit`.
  void write_uses(std::size_t layer_count, Duration unit, boost::json::object& output) const {
    const auto write_costs = [&](std::string_view key, const AirtimeCosts& costs) {
      boost::json::object& object = output[key].emplace_object();
      visit_costs([&](const char* name, auto member) {
        object[name] = to_seconds(costs.*member) / to_seconds(unit);
      });
    };
    write_costs("all", total);
    for (std::size_t layer = 0; layer < layer_count; ++layer) {
      write_costs(fmt::format("layer_{}", layer), uses.at(layer));
    }
    write_costs("request", uses[AirtimeAccount::kRequestUse]);
    write_costs("control", uses[AirtimeAccount::kControlUse]);
  }

  std::array<AirtimeCosts, AirtimeAccount::kUseCount> uses{};
  AirtimeCosts total;
};

/// Returns the sum of the `accounts` on the channel of `center` and within `range_m` of its node.
AccountSum sum_nearby_accounts(const RunIndex& run, const std::vector<const Event*>& accounts,
                               const Event& center, double range_m) {
  const Circle area{run.plan.nodes[center.node].get_position(), range_m};
  AccountSum sum;
  for (const Event* event : accounts) {
    const auto& account = std::get<AirtimeAccount>(event->data);
    if (account.channel == std::get<AirtimeAccount>(center.data).channel &&
        area.contains(run.plan.nodes[event->node].get_position(event->time))) {
      sum.add_account(account);
    }
  }
  return sum;
}

boost::json::value describe_accounts(const RunIndex& run,
                                     const std::vector<const Event*>& accounts) {
  if (accounts.empty()) return nullptr;
  AccountSum site;
  AccountSum busiest;
  NodeIndex busiest_pole = 0;
  for (const Event* event : accounts) {
    site.add_account(std::get<AirtimeAccount>(event->data));
    if (event->node >= run.plan.pole_count) continue;
    const RadioSettings radio =
        run.settings.get_radio(std::get<AirtimeAccount>(event->data).channel);
    const AccountSum nearby =
        sum_nearby_accounts(run, accounts, *event, radio.interference_range_m);
    if (nearby.total.total <= busiest.total.total) continue;
    busiest = nearby;
    busiest_pole = event->node;
  }
  const std::size_t layer_count = run.settings.layer_kbps.size();
  boost::json::object output{{"busiest_pole", run.plan.nodes[busiest_pole].label}};
  busiest.write_uses(layer_count, run.settings.duration, output["busiest_share"].emplace_object());
  site.write_uses(layer_count, 1s, output["site_s"].emplace_object());
  return output;
}

}  // namespace

boost::json::object summarise_airtime_accounts(const RunIndex& run) {
  std::vector<const Event*> backbone;
  std::vector<const Event*> access;
  run.history.visit_events<AirtimeAccount>([&](const Event& event, const AirtimeAccount& account) {
    (run.settings.is_backbone_channel(account.channel) ? backbone : access).push_back(&event);
  });
  return {{"backbone", describe_accounts(run, backbone)},
          {"access", describe_accounts(run, access)}};
}

boost::json::array summarise_jams(const RunIndex& run) {
  struct Totals {
    JamSample backbone;
    JamSample access;
  };
  std::map<std::size_t, Totals> faults;
  run.history.visit_events<JamSample>([&](const Event&, const JamSample& sample) {
    Totals& totals = faults[sample.fault_index];
    JamSample& total =
        run.settings.is_backbone_channel(sample.channel) ? totals.backbone : totals.access;
    total.period += sample.period;
    total.airtime += sample.airtime;
  });
  const auto get_share = [](const JamSample& total) {
    return to_json_value(compute_ratio(to_seconds(total.airtime), to_seconds(total.period)));
  };
  boost::json::array jams;
  for (const auto& [index, totals] : faults) {
    jams.push_back({{"fault", index},
                    {"rate", run.site.get_faults().at(index).rate},
                    {"backbone_share", get_share(totals.backbone)},
                    {"access_share", get_share(totals.access)}});
  }
  return jams;
}

}  // namespace ridgecast::testbed
