#include "cell/admission.hpp"

#include <gtest/gtest.h>

namespace ridgecast::cell {
namespace {

/// Returns the highest load, in hundredths up to 1,000, at which the viewer is admitted.
int find_load_limit(Standing standing, bool is_late) {
  int percent = 0;
  while (percent < 1000 && is_admissible(standing, (percent + 1) / 100.0, is_late)) ++percent;
  return percent;
}

TEST(AdmissionTest, OverloadCostsNewViewersBeforeThoseWhoArePlaying) {
  for (const bool is_late : {false, true}) {
    const int start_limit = find_load_limit(Standing::starting, is_late);
    EXPECT_LT(find_load_limit(Standing::refused, is_late), start_limit);
    EXPECT_GT(find_load_limit(Standing::roaming, is_late), start_limit);
    EXPECT_GT(find_load_limit(Standing::admitted, is_late), start_limit);
  }
}

TEST(AdmissionTest, OnlyLateBaseLayersEndAnAdmittedSession) {
  EXPECT_EQ(find_load_limit(Standing::admitted, /*is_late=*/false), 1000);
  EXPECT_LT(find_load_limit(Standing::admitted, /*is_late=*/true), 1000);
  EXPECT_LT(find_load_limit(Standing::roaming, /*is_late=*/false), 1000);
}

TEST(AdmissionTest, ALatePoleTakesNoRoamingViewerThatItWouldShed) {
  EXPECT_EQ(find_load_limit(Standing::roaming, /*is_late=*/true),
            find_load_limit(Standing::admitted, /*is_late=*/true));
}

}  // namespace
}  // namespace ridgecast::cell
