import os

import psycopg2.extensions

_parameters = psycopg2.extensions.parse_dsn(os.environ["DATABASE_URL"])

DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": _parameters.pop("dbname"),
        "OPTIONS": _parameters,
    },
}
INSTALLED_APPS = [
    *(
        f"django.contrib.{name}"
        for name in ("admin", "auth", "contenttypes", "flatpages", "sessions", "sites")
    ),
    "tickets",
]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
SECRET_KEY = "only for tests"
SILENCED_SYSTEM_CHECKS = [
    "admin.E403",
    "admin.E406",
    "admin.E408",
    "admin.E409",
    "admin.E410",
]  # There are no pages.
SITE_ID = 1
TIME_ZONE = "Europe/Berlin"
USE_TZ = True
