from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("tickets", "0001_initial"), migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.AlterField("event", "id", models.BigAutoField(primary_key=True)),
        migrations.RenameField("event", "name", "title"),
        migrations.AlterField("event", "title", models.TextField(unique=True)),
        migrations.AlterField("event", "sold", models.PositiveIntegerField(default=0)),
        migrations.AddField("event", "settings", models.JSONField(default=dict)),
        migrations.RenameModel("Place", "Seat"),
        migrations.RemoveField("seat", "note"),
        migrations.AlterField("seat", "number", models.IntegerField()),
        migrations.AlterField("seat", "price", models.DecimalField(max_digits=10, decimal_places=2)),
        migrations.AddField(
            "seat", "owner", models.ForeignKey(settings.AUTH_USER_MODEL, models.SET_NULL, null=True)
        ),
        migrations.AddField("seat", "sold_at", models.DateTimeField(null=True)),
        migrations.AlterUniqueTogether("seat", {("event", "number")}),
        migrations.AddIndex(
            "seat",
            models.Index(fields=["event", "-price"], name="free_seats", condition=models.Q(owner=None)),
        ),
        migrations.AddConstraint(
            "seat", models.CheckConstraint(check=models.Q(price__gte=0), name="price_is_positive")
        ),
    ]
