"""Cases for Django's own test runner."""

from django import test
from django.db import IntegrityError, transaction

from tickets.models import Event


class RolledBackTest(test.TestCase):
    def test_lookup_ignores_case(self):
        Event.objects.create(title="Fête")
        self.assertTrue(Event.objects.filter(title__iexact="FÊTE", title__iregex="^FÊ").exists())


class FlushedTest(test.TransactionTestCase):
    reset_sequences = True

    def test_title_is_unique(self):
        self.assertEqual(Event.objects.create(title="Fête").pk, 1)
        with self.assertRaises(IntegrityError), transaction.atomic():
            Event.objects.create(title="Fête")
