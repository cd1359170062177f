#include "cli/time_flags.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace tusker::cli {
namespace {

TEST(TimeFlagsTest, AcceptsCommonSpellings) {
  setenv("TZ", "Europe/Berlin", 1);
  const absl::Time expected = absl::FromCivil(absl::CivilSecond(2027, 3, 1, 9, 0, 0), absl::UTCTimeZone());
  for (const char* text : {"2027-03-01T09:00:00Z", " 2027-03-01 10:00 ", "2027-03-01t10:00:00+01:00",
                           "2027-03-01 09:00 utc", "2027-03-01 04:00:00-05", "+1h", "+60 Minutes"}) {
    EXPECT_EQ(ParseTimeFlag(text, expected - absl::Hours(1)), expected) << text;
  }
  for (const char* text : {"01/03/2027 10:00", "2027-10-31 02:30", "2027-03-28 02:30", "", "+5", "+d",
                           "+nand", "+1d5", "2027-02-30"}) {
    EXPECT_THROW(ParseTimeFlag(text, expected), std::runtime_error) << text;
  }
}

TEST(TimeFlagsTest, AcceptsDatesDaysAndThePast) {
  setenv("TZ", "Etc/GMT-1", 1);
  const absl::TimeZone zone = absl::FixedTimeZone(3600);
  const absl::Time midnight = absl::FromCivil(absl::CivilDay(2027, 1, 1), zone);
  EXPECT_EQ(ParseTimeFlag("2027-01-01", absl::UnixEpoch()), midnight);
  EXPECT_EQ(ParseTimeFlag("2027-01-01 00:00:00.25", midnight), midnight + absl::Milliseconds(250));
  EXPECT_EQ(ParseTimeFlag("-1h", midnight), midnight - absl::Hours(1));
  EXPECT_EQ(ParseTimeFlag("+2d", midnight), midnight + absl::Hours(48));
  EXPECT_EQ(ParseTimeFlag("-1 day 6 hours", midnight), midnight - absl::Hours(30));
  EXPECT_EQ(ParseDurationFlag("90 seconds"), absl::Seconds(90));
}

TEST(TimeFlagsTest, RefusesAmbiguousDurations) {
  for (const std::string text : {"1M", " 6 M ", "1.5M", "1M2H", "3Ms", "1 5m", "1mo", "1 month", "1y"}) {
    EXPECT_THROW(ParseDurationFlag(text), std::runtime_error) << text;
    EXPECT_THROW(ParseTimeFlag("-" + text, absl::UnixEpoch()), std::runtime_error) << text;
  }
  for (const std::string text : {"90m", "90 MIN", "90 Minutes", "1H30M", "89M60S"}) {
    EXPECT_EQ(ParseDurationFlag(text), absl::Minutes(90)) << text;
    EXPECT_EQ(ParseTimeFlag("+" + text, absl::UnixEpoch()), absl::FromUnixSeconds(5400)) << text;
  }
}

TEST(TimeFlagsTest, DescribesADurationInWords) {
  EXPECT_EQ(DescribeDuration(60), "1 minute");
  EXPECT_EQ(DescribeDuration(30 * 86400 + 3602), "30 days 1 hour 2 seconds");
}

std::string ConvertToUtc(const char* zone, const char* text) {
  setenv("TZ", zone, 1);
  return absl::FormatTime("%F %R", ParseTimeFlag(text, absl::UnixEpoch()), absl::UTCTimeZone());
}

TEST(TimeFlagsTest, AcceptsEveryFormOfTheTimeZoneVariable) {
  for (const char* zone : {"JST-9", "<+09>-9", "Asia/Tokyo", ":Asia/Tokyo", "/usr/share/zoneinfo/Asia/Tokyo"})
    EXPECT_EQ(ConvertToUtc(zone, "2099-03-01 10:00"), "2099-03-01 01:00") << zone;
  EXPECT_EQ(ConvertToUtc("UTC+3", "2027-03-01"), "2027-03-01 03:00");
  EXPECT_EQ(ConvertToUtc("", "2027-03-01 10:00"), "2027-03-01 10:00");
  const char* const berlin = "CET-1CEST,M3.5.0,M10.5.0/3";
  EXPECT_EQ(ConvertToUtc(berlin, "2027-03-28 01:59"), "2027-03-28 00:59");
  EXPECT_EQ(ConvertToUtc(berlin, "2027-03-28 03:00"), "2027-03-28 01:00");
  EXPECT_THROW(ConvertToUtc(berlin, "2027-03-28 02:30"), std::runtime_error);
  EXPECT_THROW(ConvertToUtc(berlin, "2027-10-31 02:30"), std::runtime_error);
  EXPECT_EQ(ConvertToUtc("CST5CDT,M3.2.0/0,M11.1.0/1", "2027-03-14"), "2027-03-14 05:00");
}

TEST(TimeFlagsTest, RefusesALocalTimeInAnUnknownZone) {
  EXPECT_THROW(ConvertToUtc("Europe/Berln", "2027-03-01 10:00"), std::runtime_error);
  EXPECT_EQ(ConvertToUtc("Europe/Berln", "2027-03-01 10:00+01"), "2027-03-01 09:00");
}

}  // namespace
}  // namespace tusker::cli
