#pragma once

#include "testbed/history/history.hpp"
#include "testbed/history/publication_log.hpp"

namespace ridgecast::testbed {

/// A history with the look-up structures that every metric and check needs.
struct RunIndex {
  /// `history` outlives the index.
  explicit RunIndex(const History& history) : history(history) {
    for (const Event& event : history.events) log.add_event(event);
    history.visit_events<FaultStarted>(
        [&](const Event&, const FaultStarted& started) { site.set_fault(started.index, started); });
    history.visit_events<PoleSelected>([&](const Event& event, const PoleSelected& selected) {
      site.set_pole(event.node, event.time, selected.pole);
    });
  }

  const History& history;
  const SitePlan& plan = history.plan;
  const SiteSettings& settings = plan.settings;
  SiteState site{plan};
  PublicationLog log;
};

}  // namespace ridgecast::testbed
