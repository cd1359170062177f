#include "cli/time_flags.h"

#include <gtest/gtest.h>

namespace tusker::cli {
namespace {

TEST(TimeFlagsTest, AcceptsCommonSpellings) {
  absl::TimeZone berlin;
  ASSERT_TRUE(absl::LoadTimeZone("Europe/Berlin", &berlin));
  const absl::Time expected = absl::FromCivil(absl::CivilSecond(2027, 3, 1, 9, 0, 0), absl::UTCTimeZone());
  for (const char* text : {"2027-03-01T09:00:00Z", " 2027-03-01 10:00 ", "2027-03-01t10:00:00+01:00",
                           "2027-03-01 09:00 utc", "2027-03-01 04:00:00-05", "+1h", "+60 Minutes"}) {
    EXPECT_EQ(ParseTimeFlag(text, expected - absl::Hours(1), berlin), expected) << text;
  }
  for (const char* text : {"01/03/2027 10:00", "2027-10-31 02:30", "2027-03-28 02:30", "", "+5", "+d",
                           "+nand", "+1d5", "2027-02-30"}) {
    EXPECT_THROW(ParseTimeFlag(text, expected, berlin), std::runtime_error) << text;
  }
}

TEST(TimeFlagsTest, AcceptsDatesDaysAndThePast) {
  const absl::TimeZone zone = absl::FixedTimeZone(3600);
  const absl::Time midnight = absl::FromCivil(absl::CivilDay(2027, 1, 1), zone);
  EXPECT_EQ(ParseTimeFlag("2027-01-01", absl::UnixEpoch(), zone), midnight);
  EXPECT_EQ(ParseTimeFlag("2027-01-01 00:00:00.25", midnight, zone), midnight + absl::Milliseconds(250));
  EXPECT_EQ(ParseTimeFlag("-1h", midnight, zone), midnight - absl::Hours(1));
  EXPECT_EQ(ParseTimeFlag("+2d", midnight, zone), midnight + absl::Hours(48));
  EXPECT_EQ(ParseTimeFlag("-1 day 6 hours", midnight, zone), midnight - absl::Hours(30));
  EXPECT_EQ(ParseDurationFlag("90 seconds"), absl::Seconds(90));
}

}  // namespace
}  // namespace tusker::cli
